//! Prints how delivery fares against its targets, in simulated time. The crate's README explains the rows.

use std::ops::Range;

use clap::builder::RangedU64ValueParser;
use clap::error::ErrorKind;
use clap::{CommandFactory, Parser};
use tickproof_sim::cases::targets::{self, Row};
use tickproof_sim::cases::{Bottleneck, Setup, audience, overload, passing, scale, search, starved};
use tickproof_sim::judge::{Figure, Score, quantile, seconds};
use tickproof_sim::net::Paths;
use tickproof_sim::{Transport, in_parallel, parse_seeds};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Prints a table of delivery's targets. Each figure is the worst of the seeds, and times are in seconds
#[derive(Parser)]
struct Args {
    /// Runs only the rows whose names contain one of these
    rows: Vec<String>,
    /// The seeds, as START..END
    #[arg(long, default_value = "0..5", value_parser = parse_seeds)]
    seeds: Range<u64>,
    /// The columns
    #[arg(long, value_delimiter = ',', default_value = "datagram,browser")]
    transports: Vec<Transport>,
    /// How many relays are listed, in place of each row's own number
    #[arg(long, value_parser = RangedU64ValueParser::<usize>::new().range(3..=256))]
    relays: Option<usize>,
    /// How many subscribers they serve, in place of each row's own number
    #[arg(long, value_parser = RangedU64ValueParser::<usize>::new().range(100..=1_000_000))]
    subscribers: Option<usize>,
    /// The percentage of the bottleneck that those take, in place of each row's own
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=100))]
    load: Option<u8>,
    /// The network, in place of each row's own
    #[arg(long)]
    paths: Option<Paths>,
    /// Runs troubles that have no target, in place of the usual rows
    #[arg(long)]
    others: bool,
    /// Runs the faults of the whole network, with 240 relays, in place of the usual rows
    #[arg(long, conflicts_with = "others")]
    scale: bool,
    /// Runs the troubles of a broker's audience on busy relays, in place of the usual rows
    #[arg(long, conflicts_with_all = ["others", "scale"])]
    audience: bool,
    /// Runs crowds on machines whose hosts take their cores, in place of the usual rows
    #[arg(long, conflicts_with_all = ["others", "scale", "audience"])]
    starved: bool,
    /// Prints each run to the standard error
    #[arg(long)]
    verbose: bool,
}

impl Args {
    fn setup(&self, own: Setup, transport: Transport, seed: u64) -> Setup {
        Setup {
            relays: self.relays.unwrap_or(own.relays),
            subscribers: self.subscribers.unwrap_or(own.subscribers),
            load: self.load.map_or(own.load, |percent| f64::from(percent) / 100.0),
            paths: self.paths.unwrap_or(own.paths),
            transport,
            seed,
            ..own
        }
    }
}

fn others() -> Vec<Row> {
    use Bottleneck::{Bytes, Packets, Policer, Processor, SharedBytes, ShortQueue};
    let mut rows = Vec::new();
    for bottleneck in [Processor, Packets, ShortQueue, Bytes, SharedBytes, Policer] {
        let (name, setup) = (|name| format!("{name}, {bottleneck:?}"), Setup { bottleneck, ..Setup::USUAL });
        let recovery = |what, trouble: fn(&mut _) -> passing::Aftermath| {
            Row::new(name(what), setup, move |crowd, score| {
                score.report("seconds to recover", seconds(trouble(crowd).recovery))
            })
        };
        let twice = |what, ramp_ms| {
            Row::new(name(what), setup, move |crowd, score| {
                score.report("share of capacity not held", 1.0 - overload::twice(crowd, ramp_ms).held)
            })
        };
        rows.extend([
            Row::new(name("undisturbed"), setup, |crowd, score| {
                score.report("wait p99", seconds(quantile(&crowd.waits(10_000).all, 0.99)))
            }),
            recovery("cut of 30 s", |crowd| passing::cut(crowd, 30_000, passing::Ways::Both)),
            recovery("halt of 20 s", |crowd| passing::halt(crowd, 20_000, 0)),
            recovery("hiccups", passing::hiccups),
            recovery("stalls", passing::stalls),
            twice("twice capacity in 15 s", 15_000),
            twice("twice capacity in 2 s", 2000),
        ]);
        rows.extend((bottleneck != Processor).then(|| recovery("narrow link", passing::narrow)));
    }
    rows.push(Row::of_tricks("joiners meet bad relays", |crowd, score, trick| {
        score.report("first result p99", seconds(quantile(&search::join(crowd, trick), 0.99)));
    }));
    rows
}

/// The worst value of each figure, with the variant that gave it.
fn cell(runs: &[(&str, Score)]) -> String {
    let show = |worst: &Figure| {
        let gave_it =
            |(_, score): &&(_, Score)| score.get(worst.name).is_some_and(|it| it.value == worst.value);
        match runs.iter().find(gave_it) {
            Some((variant, _)) if !variant.is_empty() => format!("{worst}, by `{variant}`"),
            _ => worst.to_string(),
        }
    };
    Vec::from_iter(Score::worst(runs.iter().map(|(_, score)| score)).figures().iter().map(show)).join("; ")
}

fn line(args: &Args, row: &Row) -> String {
    let column = Vec::from_iter(
        row.variants.iter().flat_map(|variant| args.seeds.clone().map(move |seed| (variant, seed))),
    );
    let runs = args.transports.iter().flat_map(|transport| column.iter().map(move |run| (*transport, *run)));
    let scores = in_parallel(runs, |(transport, ((variant, play), seed))| {
        let score = args.setup(row.setup, transport, seed).play(&**play);
        if args.verbose {
            eprintln!("{} {variant} {transport:?}, seed {seed}: {score}", row.name);
        }
        (variant.as_str(), score)
    });
    format!("| {} | {} |", row.name, Vec::from_iter(scores.chunks(column.len()).map(cell)).join(" | "))
}

fn main() {
    let args = Args::parse();
    let rows = match () {
        () if args.others => others(),
        () if args.scale => scale::rows(),
        () if args.audience => audience::rows(),
        () if args.starved => starved::rows(),
        () => targets::rows(),
    };
    if let Some(part) = args.rows.iter().find(|part| !rows.iter().any(|row| row.name.contains(*part))) {
        let names = Vec::from_iter(rows.iter().map(|row| row.name.as_str())).join("\n  ");
        Args::command()
            .error(
                ErrorKind::InvalidValue,
                format!("no row's name contains {part:?}. The rows are:\n  {names}"),
            )
            .exit();
    }
    let heads = Vec::from_iter(args.transports.iter().map(|transport| format!("{transport:?}")));
    println!("| Case | {} |\n|---|{}", heads.join(" | "), "---|".repeat(heads.len()));
    let is_wanted = |row: &&Row| args.rows.is_empty() || args.rows.iter().any(|part| row.name.contains(part));
    rows.iter().filter(is_wanted).for_each(|row| println!("{}", line(&args, row)));
}
