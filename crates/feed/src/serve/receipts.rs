//! Serves the calls that acknowledgements wait for, on the live thread. The history's thread gives way to all other work.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::gate::{Caller, Share};
use crate::node::Node;
use crate::wire::{self, Reply, Request, Stored, Synced, invalid};

/// How long a call waits for an epoch to be stored, which is well within [`wire::SILENCE`].
const STORING_TIME: Duration = Duration::from_secs(1);

pub(super) struct Receipts {
    pub node: Arc<Node>,
    pub live: Handle,
}

impl Receipts {
    /// Takes over a connection at its first such `request`. It carries no other kind from then on.
    pub async fn serve(
        &self,
        mut request: Request,
        caller: Caller,
        share: Arc<Share>,
        socket: TcpStream,
    ) -> io::Result<()> {
        let (node, socket, mut task) = (self.node.clone(), socket.into_std()?, JoinSet::new());
        let serve = async move {
            let mut socket = TcpStream::from_std(socket)?;
            loop {
                wire::write_frame(&mut socket, &answer(&node, &caller, request).await?.frame()).await?;
                let frame = wire::read_frame(&mut socket, wire::MAX_LIST_BYTES).await?;
                share.requests.pass(1 + frame.len() / 1024).await;
                request = Request::decode(&frame).map_err(invalid)?;
            }
        };
        task.spawn_on(serve, &self.live);
        task.join_next().await.expect("there is a task")?
    }
}

async fn answer(node: &Node, caller: &Caller, request: Request) -> io::Result<Reply> {
    match request {
        Request::Synced(synced) => {
            note_synced(node, caller, *synced);
            Ok(Reply::Noted)
        }
        Request::Stored(epoch) => {
            let reaches = |stored: &Option<Stored>| stored.is_some_and(|it| it.last >= epoch);
            let _ = timeout(STORING_TIME, node.stored.subscribe().wait_for(reaches)).await;
            Ok(Reply::Stored(*node.stored.borrow()))
        }
        _ => Err(invalid("this connection carries only what a relay has stored")),
    }
}

/// At a member, takes the word of a caller that has the operator's present credentials.
fn note_synced(node: &Node, caller: &Caller, synced: Synced) {
    if let Caller::Certified(certificate) = caller
        && node.is_member()
        && caller.is_own()
        && node.issues.is_newest(certificate)
    {
        node.synced_by_callers
            .send_modify(|all| _ = all.insert(certificate.address.clone(), (Instant::now(), synced.epochs)));
    }
}
