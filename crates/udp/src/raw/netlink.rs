//! Asks the kernel about interfaces, routes and neighbours, and hears of their changes.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::link::{LinkAttribute, LinkLayerType, LinkMessage};
use netlink_packet_route::neighbour::{NeighbourAddress, NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteMessage, RouteMetric, RouteType, RouteVia,
};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage as Message};
use rustix::io::Errno;
use rustix::net::netlink::SocketAddrNetlink;
use rustix::net::{self, RecvFlags, SendFlags, SocketFlags, SocketType};

/// The changes to hear of, by their group's number.
const GROUPS: [u32; 7] = [
    libc::RTNLGRP_LINK,
    libc::RTNLGRP_NEIGH,
    libc::RTNLGRP_IPV4_IFADDR,
    libc::RTNLGRP_IPV4_ROUTE,
    libc::RTNLGRP_IPV4_RULE,
    libc::RTNLGRP_IPV6_ROUTE,
    libc::RTNLGRP_IPV6_RULE,
];
/// Room for the longest message, which describes an interface.
const MESSAGE_BYTES: usize = 32 << 10;

pub(super) type Mac = [u8; 6];

/// An Ethernet interface.
#[derive(Clone, Copy)]
pub(super) struct Card {
    pub index: u32,
    pub mac: Mac,
    pub mtu: usize,
}

/// The first step towards an address.
pub(super) struct Route {
    pub interface: u32,
    pub neighbour: IpAddr,
    /// If it has its own.
    pub mtu: Option<usize>,
}

pub(super) enum Change {
    /// It has a new link-layer address, or none.
    Neighbour { interface: u32, address: IpAddr, mac: Option<Mac> },
    /// Any route or interface may be different.
    Routes,
}

pub(super) struct Netlink {
    questions: OwnedFd,
    changes: OwnedFd,
    buffer: Vec<u8>,
}

impl Netlink {
    pub fn open() -> io::Result<Self> {
        let open = |groups| {
            let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
            let socket = net::socket_with(net::AddressFamily::NETLINK, SocketType::RAW, flags, None)?;
            net::bind(&socket, &SocketAddrNetlink::new(0, groups)).map(|()| socket)
        };
        let groups = GROUPS.iter().map(|group| 1 << (group - 1)).sum();
        Ok(Self { questions: open(0)?, changes: open(groups)?, buffer: vec![0; MESSAGE_BYTES] })
    }

    pub fn card(&mut self, name: &str) -> io::Result<Card> {
        let mut question = LinkMessage::default();
        question.attributes.push(LinkAttribute::IfName(name.into()));
        let Message::NewLink(link) = self.ask(Message::GetLink(question))? else {
            return Err(Errno::NODEV.into());
        };
        if link.header.link_layer_type != LinkLayerType::Ether {
            return Err(io::Error::new(io::ErrorKind::Unsupported, "it is not an Ethernet interface"));
        }
        let mut card = Card { index: link.header.index, mac: Mac::default(), mtu: 0 };
        for attribute in link.attributes {
            match attribute {
                LinkAttribute::Address(mac) => card.mac = mac.try_into().unwrap_or_default(),
                LinkAttribute::Mtu(mtu) => card.mtu = mtu as usize,
                _ => {}
            }
        }
        Ok(card)
    }

    /// The route that the kernel would choose for a datagram, unless it is not a plain one. Rules, and the choice among
    /// equal routes, can depend on the ports.
    pub fn route(&mut self, from: SocketAddr, to: SocketAddr) -> Option<Route> {
        let (mut question, bits) = (RouteMessage::default(), if to.is_ipv4() { 32 } else { 128 });
        question.header.address_family = family(to.ip());
        (question.header.source_prefix_length, question.header.destination_prefix_length) = (bits, bits);
        question.attributes = vec![
            RouteAttribute::Source(from.ip().into()),
            RouteAttribute::Destination(to.ip().into()),
            RouteAttribute::IpProtocol(IpProtocol::Udp),
            RouteAttribute::Sport(from.port()),
            RouteAttribute::Dport(to.port()),
        ];
        let Message::NewRoute(answer) = self.ask(Message::GetRoute(question)).ok()? else { return None };
        let mut route = Route { interface: 0, neighbour: to.ip(), mtu: None };
        for attribute in answer.attributes {
            match attribute {
                RouteAttribute::Oif(interface) => route.interface = interface,
                RouteAttribute::Gateway(RouteAddress::Inet(gateway)) => route.neighbour = gateway.into(),
                RouteAttribute::Gateway(RouteAddress::Inet6(gateway))
                | RouteAttribute::Via(RouteVia::Inet6(gateway)) => route.neighbour = gateway.into(),
                RouteAttribute::Metrics(metrics) => {
                    let mtu =
                        |metric| if let RouteMetric::Mtu(mtu) = metric { Some(mtu as usize) } else { None };
                    route.mtu = metrics.into_iter().find_map(mtu);
                }
                RouteAttribute::Encap(_) => return None,
                _ => {}
            }
        }
        (answer.header.kind == RouteType::Unicast).then_some(route)
    }

    pub fn neighbour(&mut self, interface: u32, address: IpAddr) -> Option<Mac> {
        let mut question = NeighbourMessage::default();
        (question.header.family, question.header.ifindex) = (family(address), interface);
        question.attributes.push(NeighbourAttribute::Destination(address.into()));
        let Message::NewNeighbour(answer) = self.ask(Message::GetNeighbour(question)).ok()? else {
            return None;
        };
        mac_of(&answer)
    }

    /// The next change that has not been told yet.
    pub fn change(&mut self) -> Option<Change> {
        loop {
            let (neighbour, mac) = match receive(&self.changes, &mut self.buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return None,
                Ok(Message::NewNeighbour(neighbour)) => (neighbour.clone(), mac_of(&neighbour)),
                Ok(Message::DelNeighbour(neighbour)) => (neighbour, None),
                // An error means that some changes went untold.
                _ => return Some(Change::Routes),
            };
            let address = neighbour.attributes.iter().find_map(|attribute| match *attribute {
                NeighbourAttribute::Destination(NeighbourAddress::Inet(address)) => Some(address.into()),
                NeighbourAttribute::Destination(NeighbourAddress::Inet6(address)) => Some(address.into()),
                _ => None,
            });
            if let Some(address) = address {
                return Some(Change::Neighbour { interface: neighbour.header.ifindex, address, mac });
            }
        }
    }

    /// The kernel answers within the call that asks, so nothing here waits.
    fn ask(&mut self, question: Message) -> io::Result<Message> {
        let (mut header, mut bytes) = (NetlinkHeader::default(), Vec::new());
        header.flags = NLM_F_REQUEST;
        NetlinkMessage::new(header, NetlinkPayload::from(question))
            .emit(&mut bytes)
            .map_err(io::Error::other)?;
        net::send(&self.questions, &bytes, SendFlags::empty())?;
        receive(&self.questions, &mut self.buffer)
    }
}

fn receive(socket: &OwnedFd, buffer: &mut [u8]) -> io::Result<Message> {
    let (length, _) = net::recv(socket, &mut *buffer, RecvFlags::empty())?;
    match NetlinkMessage::deserialize(&buffer[..length]).map_err(io::Error::other)?.payload {
        NetlinkPayload::InnerMessage(message) => Ok(message),
        NetlinkPayload::Error(error) => Err(error.to_io()),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

fn family(address: IpAddr) -> AddressFamily {
    if address.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 }
}

/// The kernel gives one only while it would use it itself.
fn mac_of(neighbour: &NeighbourMessage) -> Option<Mac> {
    neighbour.attributes.iter().find_map(|attribute| match attribute {
        NeighbourAttribute::LinkLayerAddress(mac) => mac[..].try_into().ok(),
        _ => None,
    })
}
