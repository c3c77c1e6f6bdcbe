//! Keeps, at the archive, what proves the past before a gap: each [brink](tickproof_forest::Archive::keep_brink), and a
//! member's recent [`Vouch`] for it.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;

use futures_util::future::join_all;
use parking_lot::Mutex;
use tickproof_core::{Epoch, Head, MS, NEVER, Nanos, SECOND, TimeProof, Vouch};
use tickproof_forest::{FileId, PAGE_EPOCHS, View};
use tokio::task::spawn_blocking;

use super::Prospect;
use crate::caller::{MAX_DATA_BYTES, Source};
use crate::node::Node;
use crate::pace::{now, sleep_until};
use crate::wire::{CallError, Refusal, Reply, Request, unpack};

/// How often each member is asked for its vouches, while queries need them. A new query takes none that is much over a
/// second old.
const ASK_EVERY: Nanos = 200 * MS;
/// How long that goes on after the last such query.
const WANTED_FOR: Nanos = 10 * SECOND;
/// How long a query waits for a vouch or its brink, before it is told to ask again.
const PATIENCE: Nanos = 2 * SECOND;
/// The pause before a brink that could not be had is tried again.
const RETRY: Nanos = 10 * SECOND;
/// So many heads fit in a request.
const HEADS_AT_ONCE: usize = 24;

pub(crate) struct Brinks(Mutex<State>);

struct State {
    /// Each source's last answer, and when it was asked.
    answers: Vec<(Nanos, Answer)>,
    brinks: HashMap<Head, Brink>,
    /// When the first and the last of a run of queries have needed one.
    wanted: [Nanos; 2],
}

#[derive(Clone, Default)]
struct Answer {
    /// The heads before the archive's own gaps at that time.
    brought: Vec<Head>,
    vouches: Vec<Vouch>,
}

enum Brink {
    /// No query has needed it. It has been copied if a member had stored it.
    Idle,
    Wanted,
    Open(Arc<View>),
    /// It could not be had at this time.
    Failed(Nanos),
}

impl State {
    fn is_wanted(&self) -> bool {
        now() < self.wanted[1] + WANTED_FOR
    }
}

impl Brinks {
    pub fn new(sources: usize) -> Self {
        let answers = vec![(-NEVER, Answer::default()); sources];
        Self(Mutex::new(State { answers, brinks: HashMap::new(), wanted: [-NEVER; 2] }))
    }

    /// A view that has the epoch `due` and does not need the file that is `gone`, or else what to expect of one.
    pub fn view(&self, present: &View, due: Epoch, gone: FileId) -> Result<View, Prospect> {
        let is_between = |head: &Head| (due..Epoch((gone.page + 1) * PAGE_EPOCHS - 1)).contains(&head.epoch);
        let own = Vec::from_iter(present.heads_before_gaps().into_iter().filter(is_between));
        let state = &mut *self.0.lock();
        state.wanted = [if state.is_wanted() { state.wanted[0] } else { now() }, now()];
        let State { answers, brinks, wanted } = state;
        let is_patient = now() < wanted[0] + PATIENCE;
        let awaited = if is_patient { Prospect::Coming } else { Prospect::Late };
        let heard = Vec::from_iter(answers.iter().filter(|(at, _)| now() < at + PATIENCE).map(|(_, it)| it));
        let may_serve = |Vouch { head, .. }: &&Vouch| {
            is_between(head) && !matches!(brinks.get(head), Some(Brink::Failed(at)) if now() < at + RETRY)
        };
        let vouches = heard.iter().flat_map(|it| &it.vouches).filter(may_serve);
        let Some(vouch) = vouches.min_by_key(|it| (it.head.epoch, Reverse(it.signed.epoch))) else {
            // An answer from before a gap opened says nothing of it.
            let asked = heard.iter().filter(|it| own.iter().all(|head| it.brought.contains(head))).count();
            let is_settled = asked == answers.len() || !is_patient && asked > 0;
            return Err(if is_settled { Prospect::Gone } else { awaited });
        };
        match brinks.entry(vouch.head).or_insert(Brink::Wanted) {
            Brink::Open(view) if is_recent(vouch, present) => return Ok(view.under(*vouch, present)),
            Brink::Open(_) => {}
            unopened => *unopened = Brink::Wanted,
        }
        Err(awaited)
    }

    /// Asks the members once for each key and stint, so as to copy their brinks, and all the time while queries need that.
    pub async fn keep(self: Arc<Self>, node: Arc<Node>, sources: Arc<[Source]>) {
        let follow = async |(index, source): (usize, &Source)| {
            let mut answered = None;
            loop {
                let asked_at = now();
                if let Some(view) = node.view().filter(|_| source.is_linked())
                    && (answered != Some(view.era()) || self.0.lock().is_wanted())
                    && let Some(answer) = ask(&node, source, &view).await
                {
                    (self.0.lock().answers[index], answered) = ((asked_at, answer), Some(view.era()));
                }
                sleep_until(asked_at + ASK_EVERY).await;
            }
        };
        let seek = async {
            loop {
                if let Some(view) = node.view() {
                    self.seek(&node, &sources, &view).await;
                }
                sleep_until(now() + ASK_EVERY).await;
            }
        };
        tokio::join!(join_all(sources.iter().enumerate().map(follow)), seek);
    }

    /// Copies a brink that is new, or opens or rebuilds one that queries want.
    async fn seek(&self, node: &Node, sources: &[Source], view: &Arc<View>) {
        let due = {
            let State { answers, brinks, .. } = &*self.0.lock();
            let mut heads = answers.iter().flat_map(|(_, it)| &it.vouches).map(|vouch| vouch.head);
            heads.find_map(|head| match brinks.get(&head) {
                None => Some((head, false)),
                Some(brink) => matches!(brink, Brink::Wanted).then_some((head, true)),
            })
        };
        let Some((head, is_wanted)) = due else { return };
        let found = obtain(node, sources, view, head, is_wanted).await;
        let brinks = &mut self.0.lock().brinks;
        if is_wanted {
            brinks.insert(head, found.map_or(Brink::Failed(now()), |view| Brink::Open(view.into())));
        }
        brinks.entry(head).or_insert(Brink::Idle);
    }
}

/// A source's vouches, if it answers for the history of `view`. It may have deleted the heads before that view's gaps.
async fn ask(node: &Node, source: &Source, view: &Arc<View>) -> Option<Answer> {
    let (own, mut vouches) = (view.clone(), Vec::new());
    let brought = spawn_blocking(move || own.heads_before_gaps()).await.ok()?;
    for some in brought.chunks(HEADS_AT_ONCE).chain(brought.is_empty().then_some(&[][..])) {
        match source.call(node, &Request::Vouches(some.into())).await {
            Ok(Reply::Vouches(more)) if more.iter().all(|vouch| view.confirms(vouch)) => vouches.extend(more),
            Err(CallError::Refused(Refusal::Version)) => break,
            _ => return None,
        }
    }
    Some(Answer { brought, vouches })
}

/// Whether a query that starts now would take it.
fn is_recent(vouch: &Vouch, present: &View) -> bool {
    let (serial, stint) = present.era();
    let has_resumed = vouch.signed.epoch >= stint.resumed() || present.end() <= stint.resumed();
    (vouch.signed.serial, vouch.stint) == (serial, stint)
        && has_resumed
        && vouch.signed.epoch.0 + TimeProof::leeway(present.feed()) / 2 >= present.end().0
}

/// The view at `head`, from its own folder or a member's, or else by a replay if it `may_replay`. That is then stored.
async fn obtain(
    node: &Node,
    sources: &[Source],
    view: &Arc<View>,
    head: Head,
    may_replay: bool,
) -> Option<View> {
    let open = move |view: &View, contents: &[u8]| {
        view.at_brink(contents).ok().filter(|brink| brink.head() == head.digest(view.feed()))
    };
    let own = view.clone();
    if let Ok(Some(stored)) =
        spawn_blocking(move || open(&own, &own.archive().export_brink(head.epoch)?)).await
    {
        return Some(stored);
    }
    let fetch = |index: usize| async move {
        let Reply::Data(packed) = sources[index].call(node, &Request::Brink(head.epoch)).await.ok()? else {
            return None;
        };
        let view = view.clone();
        spawn_blocking(move || open(&view, &unpack(&packed, MAX_DATA_BYTES).ok()?)).await.ok()?
    };
    let (fetched, view) = (Source::first_of(sources, fetch).await, view.clone());
    let finish = move || {
        let brink = fetched.or_else(|| may_replay.then(|| view.archive().replay_to(&view, &head))?)?;
        if let Err(error) = view.archive().keep_brink(&brink) {
            tracing::warn!(epoch = head.epoch.0, %error, "cannot store the state before a gap");
        }
        Some(brink)
    };
    spawn_blocking(finish).await.ok()?
}
