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
    let files: Vec<_> =
        fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap().collect();
    assert!(!files.is_empty());
    for file in files {
        let path = file.unwrap().path();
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
    ] {
        let error = format!("{:#}", with_group(&lines).unwrap_err());
        assert!(error.contains(cause), "{error}");
    }
    let workload = with_group("query = 'SELECT * FROM trades WINDOW 150ms'").unwrap();
    assert!(workload.check_queries(&FEED).is_err());
}
