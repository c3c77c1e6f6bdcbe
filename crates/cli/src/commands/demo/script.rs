//! What goes wrong, and when. Each act waits for the last one's effect, so a slow machine shows them all.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tickproof_lab::cluster::{Cluster, Node};
use tickproof_lab::liar::Mode;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, sleep_until};

use super::show::{Kind, Show};

/// The time from one act to the next, unless the demo is too short for that.
const ACT: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(20);

pub async fn play(cluster: &Arc<Cluster>, show: &Mutex<Show>, length: Option<Duration>) -> Result<()> {
    let (start, act) = (Instant::now(), length.map_or(ACT, |length| ACT.min(length / 4)));
    let leader = || {
        let cluster = cluster.clone();
        spawn_blocking(move || cluster.leader())
    };
    let served_by_other_than = async |left: Option<usize>| loop {
        let relay = show.lock().relay_serving_all();
        match relay {
            Some(relay) if Some(relay) != left => return relay,
            _ => sleep(POLL).await,
        }
    };
    let name = |node| cluster.node(node).name;
    show.lock().leader = name(leader().await??);

    served_by_other_than(None).await;
    sleep_until(start + act).await;
    // On a busy machine the subscriber may leave a relay before it has heard the lie.
    let liar = loop {
        let relay = served_by_other_than(None).await;
        let liar = name(Node::Relay(relay));
        cluster.lie(relay, Some(Mode::Drop))?;
        show.lock().lying.insert(liar.clone(), Mode::Drop);
        show.lock()
            .note(Kind::Fault, format!("{liar} now hides a trade, and builds a proof that leaves it out"));
        served_by_other_than(Some(relay)).await;
        if show.lock().shunned.contains(&liar) {
            break relay;
        }
        cluster.lie(relay, None)?;
        show.lock().lying.remove(&liar);
    };

    sleep_until(start + act * 2).await;
    let relay = served_by_other_than(Some(liar)).await;
    let victim = Node::Relay(relay);
    cluster.kill(victim)?;
    show.lock().killed(&name(victim), "the relay in use");
    served_by_other_than(Some(relay)).await;

    sleep_until(start + act * 3).await;
    let old_leader = leader().await??;
    cluster.kill(old_leader)?;
    show.lock().killed(&name(old_leader), "the exchange's leader");
    let new_leader = name(leader().await??);
    show.lock().note(Kind::Recovery, format!("new leader: {new_leader} signs from here on"));
    show.lock().leader = new_leader;

    sleep_until(start + act * 4).await;
    for node in [victim, old_leader] {
        let mut show = show.lock();
        // The page may have started it already.
        if show.down.contains(&name(node)) {
            cluster.restart(node)?;
            show.restarted(&name(node));
        }
    }
    Ok(())
}
