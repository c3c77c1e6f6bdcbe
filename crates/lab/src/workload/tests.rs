use tickproof_core::{Digest, Price, PublicKey};

use super::*;

const FEED: Feed =
    Feed { id: Digest([0; 32]), root_key: PublicKey([0; 32]), genesis_ns: 0, epoch_ns: 100_000_000 };

fn with_group(lines: &str) -> Result<Workload> {
    format!("duration = '5s'\n[[subscribers]]\nshare = 1\n{lines}").parse()
}

fn draws(lines: &str) -> (Market, Vec<Query>) {
    let workload = with_group(lines).unwrap();
    let market = Market::new(&workload.market, 1).unwrap();
    let template = Template::new(&workload.subscribers[0].interest(), &market).unwrap();
    let queries = (0..200).map(|key| template.draw(&market, 0, &mut Random::keyed(1, key)).parse().unwrap());
    let queries = queries.collect();
    (market, queries)
}

#[test]
fn every_workload_in_the_repository_is_valid() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let files =
        [folder.join("held-back"), folder].into_iter().flat_map(|folder| fs::read_dir(folder).unwrap());
    let paths = Vec::from_iter(
        files.map(|file| file.unwrap().path()).filter(|path| path.extension() == Some("toml".as_ref())),
    );
    assert!(!paths.is_empty());
    for path in paths {
        Workload::load(&path).unwrap().check_queries(&FEED).with_context(|| format!("{path:?}")).unwrap();
    }
}

#[test]
fn groups_get_their_shares() {
    let workload: Workload = include_str!("../../../../workloads/kestrel.toml").parse().unwrap();
    let mut sizes = [0; 8];
    (0..1000).for_each(|seat| sizes[workload.group_of(seat, 1000)] += 1);
    assert_eq!(sizes, [330, 150, 30, 120, 150, 100, 70, 50]);
}

#[test]
fn symbols_are_distinct_and_within_their_ranks() {
    let (market, queries) = draws(
        "query = 'SELECT vwap FROM trades WHERE symbol IN ({symbols 3 9}) WINDOW {seconds 2 4}'
         symbol_ranks = [18, 22]",
    );
    for query in queries {
        let symbols = query.symbols.unwrap();
        assert!((3..=5).contains(&symbols.len()));
        assert!(symbols.iter().all(|symbol| (17..22).any(|rank| market.name(rank) == &**symbol)));
        assert!((2..=4).contains(&query.window.duration.as_secs()));
    }
}

#[test]
fn a_price_follows_the_named_symbol_on_its_ticks() {
    let (_, queries) = draws(
        "query = \"SELECT * FROM trades WHERE symbol = 'COPPER' AND price >= {price 0 0.01} WINDOW 5m\"",
    );
    for Price(price) in queries.iter().map(|query| query.filter.price.0) {
        assert!((9080..9220).contains(&(price / 1_000_000_000)) && price % 500_000_000 == 0, "{price}");
    }
}

#[test]
fn mistakes_are_named() {
    let good = "query = 'SELECT * FROM trades WINDOW 1s'";
    let fault = "[[fault]]\nat = '1s'\ndo = 'kill'\ntarget = ";
    for (lines, cause) in [
        ("query = '{symbl}'".into(), "{symbl}"),
        ("query = '{seconds 9 2}'".into(), "the lower first"),
        ("query = '{pick a'".into(), "has no }"),
        (format!("{good}\nstays = 1"), "unknown field `stays`"),
        (format!("{good}\nstay = ['9s', '2s']"), "must rise"),
        (format!("{good}\nsymbol_ranks = [2000, 3000]"), "symbol_ranks"),
        (format!("{good}\n[[subscribers]]\nshare = 0.5\n{good}"), "add up to 1.5"),
        (format!("{good}\n[[fault]]\nat = '1s'\ndo = 'lie'\ntarget = 'leader'"), "only a relay"),
        (
            format!("{good}\n[[fault]]\nat = '1s'\ndo = 'lie'\ntarget = 'relay'\nmode = 'fib'"),
            "unknown variant `fib`",
        ),
        (format!("{good}\ntransport = 'pigeon'"), "\"browser\", or shares"),
        (format!("{good}\ntransport = {{ browser = 0.8 }}"), "transport add up to 0.8"),
        (format!("{good}\nround_trip = 40"), "a duration such as"),
        (format!("{good}\nround_trip = ['1s', '1h']"), "round_trip must"),
        (format!("{good}\nloss_percent = nan"), "loss_percent must"),
        (format!("{good}\n[[subscribers.also]]\n{good}\nlasts = '0s'"), "at least 1s"),
        (format!("{good}\n[[subscribers.also]]\n{good}\ngap = '1s'"), "gap goes with lasts"),
        (good.to_owned() + &"\n[[arrival]]\nshare = 0.75\njoin = '1s'".repeat(2), "add up to 1.5"),
        (format!("{good}\n{fault}'region'"), "needs regions"),
        (format!("{good}\n{fault}'leader'\nshare = 0.5"), "share goes with"),
        (format!("{good}\n{fault}'relay'\ntimes = 2"), "every goes with"),
        (format!("{good}\n{fault}'relay'\ntimes = 3\nevery = '2s'"), "comes at 5s, after the end"),
    ] {
        let error = format!("{:#}", with_group(&lines).unwrap_err());
        assert!(error.contains(cause), "{error}");
    }
    let workload = with_group("query = 'SELECT * FROM trades WINDOW 150ms'").unwrap();
    assert!(workload.check_queries(&FEED).is_err());
    let workload = with_group("query = 'SELECT * FROM trades WINDOW 1h LAST 5 TRADES'").unwrap();
    assert!(workload.check_queries(&FEED).unwrap_err().to_string().contains("cannot have LAST"));
}

/// Two groups of 50,000 seats, of which the second has its own transport and path.
fn mixed() -> Workload {
    let workload = "duration = '9s'
        transport = { browser = 0.8, datagram = 0.2 }
        round_trip = ['20ms', '120ms']
        regions = 3
        arrival = [{ share = 0.25, join = '1s' }]
        fault = [{ at = '1s', do = 'cut', target = 'subscribers', share = 0.4, times = 2, every = '3s' }]
        subscribers = [
            { share = 0.5, query = '' },
            { share = 0.5, query = '', transport = 'stream', round_trip = '5ms', loss_percent = 2 },
        ]";
    // As a swarm's processes get it.
    serde_json::from_value(serde_json::to_value(workload.parse::<Workload>().unwrap()).unwrap()).unwrap()
}

fn percent_of_first_group(has: impl Fn(u64) -> bool) -> usize {
    ((0..50_000).filter(|seat| has(*seat)).count() + 250) / 500
}

#[test]
fn transports_arrivals_paths_and_cuts_are_dealt_independently() {
    let workload = mixed();
    let browses = |seat| workload.transport_of(seat, 100_000) == Transport::Browser;
    let arrives = |seat| workload.join_of(seat, 100_000).is_some();
    let is_far = |seat| workload.path_of(seat, 100_000).round_trip > Duration::from_millis(70);
    let is_cut = |seat| workload.hits_address(0, workload.address_of(seat));
    let each: [&dyn Fn(u64) -> bool; 4] = [&browses, &arrives, &is_far, &is_cut];
    assert_eq!(each.map(percent_of_first_group), [80, 25, 50, 40]);
    assert_eq!(percent_of_first_group(|seat| each.iter().all(|has| has(seat))), 4);
}

#[test]
fn a_groups_own_keys_replace_the_workloads() {
    let mut workload = mixed();
    assert_eq!(workload.transport_of(70_000, 100_000), Transport::Stream);
    assert_eq!(
        workload.path_of(70_000, 100_000),
        NetworkPath { round_trip: Duration::from_millis(5), loss: 0.02 }
    );
    assert_eq!(workload.address_of(70_000), 70_000);
    workload.clear_paths();
    assert_eq!(
        (workload.path_of(70_000, 100_000), workload.address_of(70_000)),
        (NetworkPath::default(), 4464)
    );
}

#[test]
fn each_fault_takes_the_next_share_of_addresses_or_of_machines() {
    let workload = mixed();
    assert_eq!(Vec::from_iter(workload.fault.iter().map(|fault| fault.at.as_secs())), [1, 4]);
    assert_eq!(
        percent_of_first_group(|seat| (0..2).any(|place| workload.hits_address(place, seat as u32))),
        80
    );
    let parts =
        |place| Vec::from_iter((0..10).filter(|part| workload.hits_part(place, &(*part..=*part), 10)));
    assert_eq!([0, 1].map(parts), [[0, 1, 2, 3], [4, 5, 6, 7]]);
}

#[test]
fn ports_tell_apart_the_seats_that_each_fault_hits() {
    let mut workload = mixed();
    workload.fault.push(workload.fault[0].clone());
    let band = |seat| {
        (
            workload.ports_of(seat, &(32_768..=60_999)).unwrap().into_inner(),
            [0, 1, 2].map(|place| workload.hits_address(place, seat)),
        )
    };
    assert_eq!(
        Vec::from_iter(std::collections::BTreeSet::from_iter((0..5000).map(band))),
        [
            ((32_768, 38_413), [true, false, true]),
            ((38_414, 44_060), [true, false, false]),
            ((44_061, 55_353), [false, true, false]),
            ((55_354, 60_999), [false, false, true]),
        ]
    );
    let others = (0..5000).map(|seat| workload.ports_of(seat, &(65_526..=65_535)).unwrap().into_inner());
    assert_eq!(
        Vec::from_iter(std::collections::BTreeSet::from_iter(others)),
        [(65_526, 65_527), (65_528, 65_529), (65_530, 65_533), (65_534, 65_535)]
    );
    workload.fault.clear();
    assert_eq!(workload.ports_of(0, &(1..=9)), None);
}

#[test]
fn no_region_of_three_has_most_of_five_members() {
    assert_eq!([0, 1, 2].map(|region| mixed().in_region(region, 5)), [vec![0, 1], vec![2, 3], vec![4]]);
}
