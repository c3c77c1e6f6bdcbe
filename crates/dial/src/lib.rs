//! Connects to a name by racing its addresses (RFC 8305), so that one which drops packets costs only a moment,
//! and suits connections to their lines.

mod http;
mod listen;
mod names;
mod tcp;

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::timeout;

pub use hyper::Request;

pub use self::http::{Declined, Upgraded, upgrade, upgrade_request};
pub use self::listen::{bind_tcp, bind_udp};
pub use self::tcp::{
    Acking, TcpInfo, congestion, restart_bbr, set_congestion, set_resend_margin, suit_far_line,
};

/// How long an attempt runs before the next joins it: the least that RFC 8305 recommends, since callers give up
/// on a peer within a few hundred milliseconds.
pub const ATTEMPT_DELAY: Duration = Duration::from_millis(100);

/// Opens a connection to `host:port` that sends small writes at once. It has no deadline of its own.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    let stream = race(resolve(address).await?, TcpStream::connect).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// The addresses of `host:port`, in the order in which to try them. If the name server is slow or fails, they are those
/// that it last gave.
pub async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    Ok(alternate_families(names::SYSTEM.resolve(address).await?))
}

/// Starts an attempt on each address in turn, whenever one fails or [`ATTEMPT_DELAY`] passes. The first to succeed
/// wins and the others are dropped. If all fail, the error is the last one's.
pub async fn race<T, F>(addresses: Vec<SocketAddr>, attempt: impl Fn(SocketAddr) -> F) -> io::Result<T>
where
    T: Send + 'static,
    F: Future<Output = io::Result<T>> + Send + 'static,
{
    if let [only] = addresses[..] {
        return attempt(only).await;
    }
    let (mut waiting, mut running) = (addresses.into_iter(), JoinSet::new());
    let mut failure = io::Error::new(io::ErrorKind::NotFound, "the name has no address");
    loop {
        waiting.next().map(|address| running.spawn(attempt(address)));
        match timeout(ATTEMPT_DELAY, running.join_next()).await {
            Ok(Some(ended)) => match ended? {
                Ok(winner) => return Ok(winner),
                Err(error) => failure = error,
            },
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

/// Keeps the system's order within IPv4 and within IPv6, and its first choice first.
fn alternate_families(addresses: Vec<SocketAddr>) -> Vec<SocketAddr> {
    let prefers_v6 = addresses.first().is_some_and(SocketAddr::is_ipv6);
    let (preferred, other): (Vec<_>, Vec<_>) =
        addresses.into_iter().partition(|it| it.is_ipv6() == prefers_v6);
    let turns = 0..preferred.len().max(other.len());
    turns.flat_map(|turn| [preferred.get(turn), other.get(turn)]).flatten().copied().collect()
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;
    use tokio::time::{Instant, sleep};

    use super::*;

    const SILENT: u16 = 1;
    const REFUSING: u16 = 2;
    const NEAR: u16 = 3;
    const FAR: u16 = 4;

    /// The winner, and the milliseconds that it took on a paused clock. An address's port says how it behaves.
    async fn run(ports: &[u16]) -> (Option<u16>, u128) {
        let (start, addresses) = (Instant::now(), ports.iter().map(|port| ([127, 0, 0, 1], *port).into()));
        let attempt = |address: SocketAddr| async move {
            match address.port() {
                SILENT => std::future::pending().await,
                REFUSING => return Err(io::ErrorKind::ConnectionRefused.into()),
                NEAR => {}
                _ => sleep(Duration::from_millis(250)).await,
            }
            Ok(address.port())
        };
        (race(addresses.collect(), attempt).await.ok(), start.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_address_costs_one_delay_and_a_refusing_one_nothing() {
        assert_eq!(run(&[SILENT, SILENT, NEAR]).await, (Some(NEAR), 200));
        assert_eq!(run(&[REFUSING, NEAR, SILENT]).await, (Some(NEAR), 0));
        assert_eq!(run(&[FAR, SILENT, REFUSING]).await, (Some(FAR), 250));
        assert_eq!(run(&[REFUSING, REFUSING]).await, (None, 0));
        assert_eq!(run(&[]).await, (None, 0));
    }

    #[test]
    fn families_take_turns() {
        let parse = |text: &str| Vec::from_iter(text.split(' ').map(|address| address.parse().unwrap()));
        let ordered = alternate_families(parse("[::1]:1 [::1]:2 [::1]:3 127.0.0.1:4"));
        assert_eq!(ordered, parse("[::1]:1 127.0.0.1:4 [::1]:2 [::1]:3"));
    }

    #[tokio::test]
    async fn a_name_is_connected_to() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let stream = connect(&format!("localhost:{}", address.port())).await.unwrap();
        assert_eq!((stream.peer_addr().unwrap(), stream.nodelay().unwrap()), (address, true));
    }
}
