//! A whole [`Subscriber`], and one relay that only proves or refuses what it is asked for.

use std::sync::Arc;
use std::time::Duration;

use tickproof_core::evidence::split_frame;
use tickproof_core::proof::plan::Plan;
use tickproof_core::{Answer, Epoch, Event, FeedFile, Refusal, Start};
use tickproof_delivery::{Action, Options, Subscriber};
use tickproof_forest::{Packing, Prover, Room, Stream, View};
use tickproof_protocol::{Advice, PREAMBLE, Reply, Request};

/// The first `count` results from the epoch `first` on. The relay proves each bundle from the view that `view_after` gives
/// for the number of bundles before it. The connection breaks after the first piece of logs, and after the sixth.
/// Panics if the relay is blamed or the query ends.
pub fn results<'a>(
    query: &str,
    first: u64,
    count: usize,
    room: Room,
    view_after: impl Fn(usize) -> &'a View,
) -> Vec<Answer> {
    let (feed, query) = (*view_after(0).feed(), Arc::new(query.parse().unwrap()));
    let (plan, file) =
        (Plan::new(&feed, &query).unwrap(), FeedFile::new(feed, Vec::new(), vec!["relay:1".into()]));
    let options = Options::new(&FeedFile { lowest_serial: 0, ..file });
    let mut subscriber = Subscriber::new(Options { unconfirmed: true, ..options }, [0; 32]);
    let id = subscriber.subscribe(query, Start::At(Epoch(first)), Duration::ZERO).unwrap().0;
    let (mut served, mut bundles, mut answers) = (None, 0, Vec::new());
    let mut pieces = 0;
    for now in (1..6000).map(|tick| Duration::from_millis(10 * tick)) {
        subscriber.handle_timeout(now);
        while let Some(action) = subscriber.poll_action() {
            let Action::Send { link, bytes } = action else { continue };
            let mut rest = bytes.strip_prefix(&PREAMBLE).unwrap_or(&bytes);
            while let Some((frame, length)) = split_frame(rest, usize::MAX).unwrap() {
                if let Ok(Request::Want(want)) = Request::decode(frame)
                    && let [entry] = want.entries[..]
                {
                    served = Some((link, Stream::new(plan.clone(), entry.cursor).unwrap()));
                }
                rest = &rest[length..];
            }
        }
        if let Some((link, mut stream)) = served.take() {
            let (mut bundle, mut frame, packing) =
                (Vec::new(), Vec::new(), Packing { budget_bytes: 1, delegation: true });
            let before = stream.cursor().stretch;
            let packed = Prover::with_room(room).bundle(
                view_after(bundles),
                [(id, &mut stream)],
                packing,
                &mut bundle,
            );
            let is_piece = stream.cursor().stretch.is_some_and(|stretch| Some(stretch) != before);
            pieces += usize::from(is_piece);
            if packed.updates > 0 {
                Reply::Evidence(Advice::default(), &bundle).encode(&mut frame);
                (served, bundles) = (Some((link, stream)), bundles + 1);
            } else if !packed.failed.is_empty() {
                Reply::Refused { id: Some(id), refusal: Refusal::OverLimit, reason: "" }.encode(&mut frame);
            }
            subscriber.handle_bytes(link, &frame, now);
            if is_piece && [1, 6].contains(&pieces) {
                subscriber.handle_closed(link, "it was cut", now);
                served = None;
            }
        }
        while let Some(event) = subscriber.poll_event(now) {
            match event {
                Event::Result { answer, .. } => answers.push(answer),
                Event::Rejected { .. } | Event::Ended { .. } => panic!("{event:?}"),
                _ => {}
            }
        }
        if answers.len() >= count {
            return answers;
        }
    }
    panic!("only {} results came", answers.len())
}
