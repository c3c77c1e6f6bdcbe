//! Sends 300 epochs of noise by QUIC or by the erasure code, and prints how long they took to arrive.
//!
//! `quic take MODE ADDRESS BYTES` at one end of a line, and then `quic give MODE ADDRESS BYTES` at the other, in one folder and with
//! one clock. The modes are `bbr` and `cubic`, with a stream for each epoch, and `code`, which repairs nothing.

use std::collections::HashMap;
use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use quinn::rustls::RootCertStore;
use quinn::{ClientConfig, Endpoint, ServerConfig, TransportConfig};
use rand::RngCore;
use tickproof_core::Epoch;
use tickproof_core::codec::{Encoded, Malformed, Reader};
use tickproof_feed::wire::{Assembly, Channel, Datagram, Label, Parcel, Signed, unpack};
use tokio::net::UdpSocket;
use tokio::sync::mpsc;

type Outcome = Result<(), Box<dyn Error + Send + Sync>>;

const EPOCHS: u64 = 300;
/// Epochs that congestion control may take to find its pace.
const WARM: u64 = 30;

/// Starts with its number and the time that it was made.
struct Noise(Epoch, Vec<u8>);

impl Encoded for Noise {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(&self.1);
    }

    fn decode(_: &mut Reader<'_>) -> Result<Self, Malformed> {
        Err(Malformed("only its first bytes are read"))
    }
}

impl Signed for Noise {
    fn label(&self) -> Label {
        self.0.into()
    }
}

fn micros() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    let [_, end, mode, address, bytes] = &Vec::from_iter(std::env::args())[..] else {
        Err("see the top of the file")?
    };
    let (address, mut transport): (SocketAddr, _) = (address.parse()?, TransportConfig::default());
    transport
        .initial_mtu(1452)
        .stream_receive_window((8u32 << 20).into())
        .max_concurrent_uni_streams(1000u32.into());
    if mode == "bbr" {
        transport.congestion_controller_factory(Arc::new(quinn::congestion::BbrConfig::default()));
    }
    let transport = (mode != "code").then(|| Arc::new(transport));
    if end == "give" {
        return give(address, transport, bytes.parse()?).await;
    }
    let (arrived, mut arrivals) = mpsc::unbounded_channel();
    let mut delays = vec![f64::INFINITY; EPOCHS as usize];
    tokio::spawn(take(address, transport, arrived));
    let deadline = tokio::time::Instant::now() + Duration::from_secs(EPOCHS / 10 + 4);
    while let Ok(Some(noise)) = tokio::time::timeout_at(deadline, arrivals.recv()).await {
        let [epoch, made] = [0, 1].map(|word| u64::from_le_bytes(noise.as_chunks().0[word]));
        delays[epoch as usize] = (micros() - made) as f64 / 1e3;
    }
    let delays = &mut delays[WARM as usize..];
    delays.sort_by(f64::total_cmp);
    println!(
        "{mode}: p50, p99 and most {:.0?} ms",
        [50, 99, 100].map(|share| delays[(delays.len() - 1) * share / 100])
    );
    Ok(())
}

fn udp(address: SocketAddr) -> std::io::Result<std::net::UdpSocket> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket2::SockRef::from(&socket).set_recv_buffer_size(4 << 20)?;
    socket.set_nonblocking(true).map(|()| socket)
}

async fn take(
    address: SocketAddr,
    quic: Option<Arc<TransportConfig>>,
    arrived: mpsc::UnboundedSender<Vec<u8>>,
) -> Outcome {
    let Some(transport) = quic else {
        let (socket, mut buffer) = (UdpSocket::from_std(udp(address)?)?, [0; 2000]);
        let (mut channel, mut assemblies) = (Channel::new(1), HashMap::<u64, Assembly>::new());
        loop {
            let length = socket.recv(&mut buffer).await?;
            if let Some(Datagram::Piece(piece)) = channel.read_datagram(&buffer[..length].to_vec().into())?
                && let Some(packed) = assemblies.entry(piece.label.0.0).or_default().add(piece)?
            {
                arrived.send(unpack(&packed, usize::MAX)?)?;
            }
        }
    };
    let own = rcgen::generate_simple_self_signed(["site".to_owned()])?;
    std::fs::write("site.der", own.cert.der())?;
    let key = quinn::rustls::pki_types::PrivatePkcs8KeyDer::from(own.signing_key.serialize_der());
    let mut config = ServerConfig::with_single_cert(vec![own.cert.der().clone()], key.into())?;
    config.transport_config(transport);
    let endpoint =
        Endpoint::new(Default::default(), Some(config), udp(address)?, Arc::new(quinn::TokioRuntime))?;
    let connection = endpoint.accept().await.ok_or("closed")?.await?;
    loop {
        let (mut stream, arrived) = (connection.accept_uni().await?, arrived.clone());
        tokio::spawn(async move { arrived.send(stream.read_to_end(usize::MAX).await.ok()?).ok() });
    }
}

async fn give(address: SocketAddr, quic: Option<Arc<TransportConfig>>, bytes: usize) -> Outcome {
    let (any, mut connection) = ("0.0.0.0:0".parse()?, None);
    if let Some(transport) = quic {
        let mut roots = RootCertStore::empty();
        roots.add(std::fs::read("site.der")?.into())?;
        let mut config = ClientConfig::with_root_certificates(Arc::new(roots))?;
        config.transport_config(transport);
        connection = Some(Endpoint::client(any)?.connect_with(config, address, "site")?.await?);
    }
    let (socket, mut channel, mut sent) = (UdpSocket::bind(any).await?, Channel::new(1), 0);
    let mut ticks = tokio::time::interval(Duration::from_millis(100));
    for epoch in 0..EPOCHS {
        let mut noise = vec![0; bytes];
        rand::rng().fill_bytes(&mut noise);
        ticks.tick().await;
        noise[..16].copy_from_slice([epoch, micros()].map(u64::to_le_bytes).as_flattened());
        if let Some(connection) = connection.clone() {
            tokio::spawn(async move {
                let mut stream = connection.open_uni().await.ok()?;
                stream.set_priority(-(epoch as i32)).ok()?;
                stream.write_all(&noise).await.ok()
            });
            continue;
        }
        let packed = Parcel::new(Arc::new(Noise(Epoch(epoch), noise))).packed().clone();
        // The spares of a good path, at about the pace that one starts with.
        let needed = packed.needed().ok_or("too long")?;
        let lost = needed as f64 / 99.0;
        for index in 0..needed + (lost + 3.5 * lost.sqrt()).ceil() as usize {
            let mut datagram = Vec::new();
            channel.put_piece(&packed.piece(index), &mut datagram);
            sent += 28 + socket.send_to(&datagram, address).await? as u64;
            if index % 48 == 47 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        }
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    sent += connection.map_or(0, |it| it.stats().udp_tx.bytes + 28 * it.stats().udp_tx.datagrams);
    println!("{:.3} copies", sent as f64 / (EPOCHS as f64 * bytes as f64));
    Ok(())
}
