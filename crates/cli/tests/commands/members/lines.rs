//! Carries every connection to an exchange node, and can delay, narrow or cut those of any pair.

use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

/// What a narrow line carries in a second, each way.
const NARROW_BYTES: u32 = 20_000;

/// The address that a node's connections come from.
pub fn host(node: usize) -> Ipv4Addr {
    Ipv4Addr::new(127, 0, 1, node as u8 + 1)
}

/// Conditions between nodes. Publishers and the operator have only the round trip, and `narrow_for_others`.
#[derive(Default)]
pub struct Conditions {
    pub round_trip: Duration,
    /// Pairs between which nothing passes, either way, and no connection ends.
    pub cut: BTreeSet<[usize; 2]>,
    pub narrow: Option<usize>,
    /// The nodes to which only their lines are narrow.
    pub narrow_for_others: BTreeSet<usize>,
}

pub type Lines = Arc<Mutex<Conditions>>;

/// Passes on what comes to `listener`, to node `to` at `address`.
pub async fn carry(lines: Lines, listener: TcpListener, to: usize, address: String) {
    while let Ok((mut caller, source)) = listener.accept().await {
        let (lines, address) = (lines.clone(), address.clone());
        let ends = (0..9).find(|node| IpAddr::from(host(*node)) == source.ip()).map(|from| [from, to]);
        tokio::spawn(async move {
            let mut node = TcpStream::connect(address).await?;
            [&caller, &node].into_iter().try_for_each(|socket| socket.set_nodelay(true))?;
            let ((from_caller, to_caller), (from_node, to_node)) = (caller.split(), node.split());
            tokio::select! {
                ended = one_way(&lines, to, ends, from_caller, to_node) => ended,
                ended = one_way(&lines, to, ends, from_node, to_caller) => ended,
            }
        });
    }
}

async fn one_way(
    lines: &Lines,
    called: usize,
    ends: Option<[usize; 2]>,
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
) -> io::Result<()> {
    let (line, mut arrivals) = mpsc::channel(256);
    let take = async move {
        let mut bytes = [0; 2048];
        while let Ok(length @ 1..) = from.read(&mut bytes).await {
            let due = Instant::now() + lines.lock().round_trip / 2;
            line.send((due, bytes[..length].to_vec())).await.ok();
        }
        io::Result::Ok(())
    };
    let give = async {
        let is_cut = |[a, b]: [usize; 2]| lines.lock().cut.iter().any(|pair| [[a, b], [b, a]].contains(pair));
        let is_narrow = |ends: [usize; 2]| lines.lock().narrow.is_some_and(|node| ends.contains(&node));
        while let Some((due, bytes)) = arrivals.recv().await {
            if due > Instant::now() {
                sleep_until(due).await;
            }
            while ends.is_some_and(is_cut) {
                sleep(Duration::from_millis(10)).await;
            }
            if ends.map_or_else(|| lines.lock().narrow_for_others.contains(&called), is_narrow) {
                sleep(Duration::from_secs(1) * bytes.len() as u32 / NARROW_BYTES).await;
            }
            to.write_all(&bytes).await?;
        }
        Ok(())
    };
    tokio::try_join!(take, give).map(drop)
}
