//! `tickproof query`: one verified result.

use std::io;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use tickproof_client::{Client, Cursor, NoReply, RecordFile, Reply, query_over};
use tickproof_ops::Backlog;

use crate::connect::{self, UNRECORDED, start_recording};
use crate::exit::bad_input;
use crate::once::{print, tell, unanswered, write};
use crate::show::lines;
use crate::show::sources::Tally;

/// Print one verified result: over a fixed interval, or the newest
#[derive(clap::Args)]
#[command(after_help = "Examples:
  tickproof query --feed D/feed.toml --start 2027-01-05T16:25:00Z --end 2027-01-05T16:30:00Z --record receipt \\
    \"SELECT vwap FROM trades WHERE symbol = 'COPPER'\"
  tickproof query --feed D/feed.toml \"SELECT symbol, vwap FROM trades GROUP BY symbol WINDOW 60s\"")]
pub struct Args {
    #[command(flatten)]
    connect: connect::Args,
    /// The interval's first instant, as 2027-01-05T16:25:00Z or in Unix nanoseconds. The query then has no WINDOW, and
    /// may end with EVERY and a step, for a result for each part
    #[arg(long, value_name = "TIME", requires = "end")]
    start: Option<String>,
    /// The first instant after the interval
    #[arg(long, value_name = "TIME", requires = "start")]
    end: Option<String>,
    /// Print each result as one JSON object
    #[arg(long)]
    json: bool,
    /// Write a receipt to this file, for `tickproof verify`
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Take an interval through which the feed's publishers did not keep up, so that it may lack trades
    #[arg(long)]
    accept_incomplete: bool,
    /// Give up after this many seconds [default: keep trying]
    #[arg(long, value_name = "N", value_parser = crate::seconds::parse)]
    timeout: Option<Duration>,
    /// The query, in quotes
    #[arg(value_name = "QUERY")]
    query: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(args: Args) -> Result<()> {
    let file = args.connect.feed_file()?;
    let query = query_over(&args.query, args.start.as_deref(), args.end.as_deref()).map_err(bad_input)?;
    // Checks it against the feed's epochs before a file is touched.
    Cursor::new(&file.feed, &[&query.text]).map_err(bad_input)?;
    let mut client = args.connect.client(&file, args.record.is_some())?;
    let open = |path| start_recording(path, RecordFile::open(path, &file.feed, false), &mut client);
    let record = args.record.as_deref().map(open).transpose()?;

    let replies = async {
        let replies = match client.query_parts(&query.text, tell).await {
            Err(NoReply::Incomplete(_, replies)) if args.accept_incomplete => Ok(replies),
            // Its receipt is still written, and proves that it may be incomplete.
            Err(why @ NoReply::Incomplete(..)) => Err(unanswered(why)),
            outcome => Ok(outcome.map_err(unanswered)?),
        };
        let has_receipt = record.is_some();
        if let Some(mut record) = record {
            record.append(&client.take_recording()).and_then(|()| record.sync()).context(UNRECORDED)?;
        }
        let (replies, mut tally) = (replies?, Tally::default());
        replies.iter().for_each(|reply| tally.note(&reply.answer));
        if query.interval.is_some() && (has_receipt || replies.iter().any(|it| it.answer.may_be_incomplete()))
        {
            errln!("{tally}");
        }
        Ok((replies, client))
    };
    let show = async |(replies, client): (Vec<Reply>, Client)| {
        let mut backlog = Backlog::new(io::stdout());
        // Fresh results are judged once there is room for them, after any older parts.
        let is_fresh = |reply: &Reply, lag| client.ages().stays_fresh(reply.answer.epoch(), lag);
        let (past, recent) = replies.split_at(replies.partition_point(|it| !is_fresh(it, Duration::ZERO)));
        for replies in [past, recent] {
            if let Some((backlog, last)) = backlog.as_mut().zip(replies.last()) {
                backlog.wait(io::stdout(), |lag| is_fresh(last, lag)).await;
            }
            let mut out = Vec::new();
            for reply @ Reply { answer, relay, .. } in replies {
                let fresh = is_fresh(reply, backlog.as_ref().map_or(Duration::ZERO, Backlog::lag));
                if args.json {
                    let until_ns = client.ages().fresh_until_ns(answer.epoch()).filter(|_| fresh);
                    let start = out.len();
                    tickproof_json::write_result(&mut out, 0, answer, until_ns.is_some(), Some(relay));
                    until_ns.inspect(|ns| tickproof_json::add_fresh_until(&mut out, start, *ns));
                    tickproof_json::add_query(&mut out, &query, answer);
                    out.push(b'\n');
                } else {
                    lines::write_result(&mut out, 0, answer, if fresh { "fresh" } else { "past" });
                }
            }
            backlog.iter_mut().for_each(|backlog| backlog.note_write(out.len()));
            write(out).await?;
        }
        Ok(())
    };
    print(replies, show, args.timeout).await
}
