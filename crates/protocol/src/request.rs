//! From a subscriber to a relay.

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::query::MAX_QUERY_BYTES;
use tickproof_core::{Cursor, Epoch, Feed, Nonce};

use crate::{Cookie, Extensions, PREAMBLE, Plain, Revision, Show, Tag, extensions};

/// The longest frame from a subscriber, which holds the longest query with room to spare.
pub const MAX_REQUEST_BYTES: usize = 2 * MAX_QUERY_BYTES;
/// A Want or a ping by datagram is padded to this, since no longer answer goes to an address that is not proven.
const LEAST_WANT_BYTES: usize = 96;
/// A ping is sent as a Drop of an id from here on. No query has one.
const FIRST_PING: u32 = 1 << 31;
/// An offer is sent as an entry with an id from here on, which no query has, and with this cursor, which fits none. So a
/// relay of 0.5.0 refuses it, and serves the rest of the Want.
const FIRST_OFFER: u32 = 3 << 30;
const NO_PLACE: Cursor = Cursor {
    first: Epoch::MAX,
    known: Epoch(0),
    held: false,
    siblings: 0,
    stints_since: None,
    by_board: None,
    stretch: None,
};

/// One datagram, or one frame of a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request<'a> {
    /// Opens or renews a lease.
    Want(Want<'a>),
    /// Answers a mark: the number of a marked train, or of a [`Reply::Mark`](crate::Reply::Mark).
    Echo(u8),
    /// Ends a lease.
    Bye,
    /// On a stream, ends the query with this id.
    Drop(u32),
    /// Asks for a [`Pong`](crate::Pong) with this number. It needs no lease, and opens none.
    Ping(u16),
    /// Shows a token, to a relay of a closed feed.
    Show(Show<'a>),
}

/// What a subscriber wants of a relay. By datagram it lists all of the lease's queries. On a stream it adds to them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Want<'a> {
    /// Rises with each Want under one tag, so that a replay draws nothing.
    pub counter: u32,
    /// The feed that the subscriber expects.
    pub feed: FeedPrefix,
    /// Why it asks, should the relay not know it.
    pub intent: Intent,
    /// A relay that has not reached this edge opens no lease, and tells one that it has that it is [late](crate::Reply::Late).
    pub needs: Epoch,
    /// Whether the relay is only on trial, and so is to send one train and then wait for another Want.
    pub is_trial: bool,
    /// The oldest signing key that it accepts.
    pub key_serial: u32,
    /// Whether it holds that key's delegation.
    pub has_key: bool,
    /// The serial of its list of relays, if it takes newer ones.
    pub list_serial: Option<u64>,
    /// What it understands.
    pub revision: Revision,
    /// Asks for a time proof.
    pub nonce: Option<Nonce>,
    /// The cookie that answered the Want before.
    pub cookie: Option<Cookie>,
    /// What is missing of the last train.
    pub holes: Option<Holes>,
    /// The queries.
    pub entries: Vec<Entry<'a>>,
    /// Those that start when `nonce` is answered.
    pub offers: Vec<Offer<'a>>,
    /// All that releases after 0.5.0 have added.
    pub extensions: WantExtensions,
}

extensions! {
    /// What may follow a [`Want`]. A relay of 0.5.0 serves no Want that has any, so a subscriber sends only those that it
    /// cannot do without.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct WantExtensions in Plain {}
}

/// The start of a feed's id: enough to tell a relay of another feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedPrefix(pub [u8; 8]);

impl FeedPrefix {
    /// That of `feed`.
    pub fn of(feed: &Feed) -> Self {
        Self(std::array::from_fn(|index| feed.id.0[index]))
    }
}

/// Why a stranger asks. A loaded relay drops the last first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// It has a place to carry on from.
    Resume,
    /// It is new.
    Join,
    /// It is served on time elsewhere, and will move if this relay is quicker.
    Race,
}

/// The fragments that a train lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holes {
    /// The train's number.
    pub train: u8,
    /// A bit for each, with the first fragment's lowest.
    pub missing: u64,
}

/// One query of a [`Want`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    /// Names the query in replies.
    pub id: u32,
    /// Whether the update from `cursor` should have come, so that the relay must go back there.
    pub lacking: bool,
    /// Where the subscriber is.
    pub cursor: Cursor,
    /// The query.
    pub text: &'a str,
}

/// A query that has no cursor yet. A relay may serve it from where its answer to the Want's nonce
/// [starts](tickproof_core::TimeProof::first_cursor) it, and stops unless the next Want lists it with that start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer<'a> {
    /// Names the query in replies. It is at most [`Self::MAX_ID`].
    pub id: u32,
    /// The query.
    pub text: &'a str,
}

impl Offer<'_> {
    /// The highest id that can be offered.
    pub const MAX_ID: u32 = u32::MAX - FIRST_OFFER;
}

impl Want<'_> {
    /// The most that a datagram takes beside its entries and extensions.
    pub const MAX_HEADER_BYTES: usize = 112;

    /// Whether some update should have come.
    pub fn is_lacking(&self) -> bool {
        self.entries.iter().any(|entry| entry.lacking)
    }
}

impl Entry<'_> {
    /// The most that one takes beside its text.
    pub const MAX_HEADER_BYTES: usize = 28;
}

impl<'a> Request<'a> {
    /// Whether a swamped relay drops it unread: a ping, a first Want, or one for an overdue update. Each is repeated
    /// if it is still needed.
    pub fn is_retry(&self) -> bool {
        match self {
            Self::Want(want) => want.counter == 1 || want.needs > Epoch(0),
            Self::Echo(_) | Self::Bye | Self::Show(_) => false,
            Self::Drop(_) | Self::Ping(_) => true,
        }
    }

    /// Appends this as a frame.
    pub fn encode_frame(&self, out: &mut Vec<u8>) {
        let start = out.len();
        self.encode(out);
        out.close_blob(start);
    }

    /// This as a datagram.
    pub fn to_datagram(&self, tag: Tag) -> Vec<u8> {
        let mut out = [&PREAMBLE[..], &tag.0.to_le_bytes()].concat();
        match self {
            // A first Want only draws a cookie, and a swamped relay's packet filter knows it by a bare counter.
            Self::Want(want @ Want { counter: 1, cookie: None, .. }) => {
                Self::Want(Want { revision: want.revision.min(Revision::TIMELINES), ..want.clone() })
                    .encode(&mut out)
            }
            _ => self.encode(&mut out),
        }
        if matches!(self, Self::Want(_) | Self::Ping(_)) {
            out.resize(out.len().max(LEAST_WANT_BYTES), 0);
        }
        out
    }

    /// Reads a datagram.
    pub fn from_datagram(bytes: &'a [u8]) -> Result<(Tag, Self), Malformed> {
        let (tag, request) = Self::split_datagram(bytes)?;
        match (tag, Self::decode(request)?) {
            (_, Self::Ping(_)) if bytes.len() < LEAST_WANT_BYTES => {
                Err(Malformed("a ping shorter than its answer"))
            }
            request => Ok(request),
        }
    }

    /// A datagram's tag, and its request unread.
    pub fn split_datagram(bytes: &[u8]) -> Result<(Tag, &[u8]), Malformed> {
        let reader = &mut Reader::new(bytes.strip_prefix(&PREAMBLE).ok_or(Malformed("another protocol"))?);
        Ok((Tag(u64::from_le_bytes(reader.array()?)), reader.rest()))
    }

    /// Reads a frame, without its length. Zeros may follow as padding.
    pub fn decode(frame: &'a [u8]) -> Result<Self, Malformed> {
        let reader = &mut Reader::new(frame);
        let request = match reader.byte()? {
            0 => Self::Want(Want::decode(reader)?),
            1 => Self::Echo(reader.byte()?),
            2 => Self::Bye,
            3 => {
                let id = reader.varint32()?;
                u16::try_from(id.wrapping_sub(FIRST_PING)).map_or(Self::Drop(id), Self::Ping)
            }
            4 => Self::Show(Show::decode(reader)?),
            _ => return Err(Malformed("unknown request")),
        };
        if reader.rest().iter().all(|byte| *byte == 0) {
            Ok(request)
        } else {
            Err(Malformed("bytes left over"))
        }
    }

    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Want(want) => {
                out.push(0);
                want.encode(out);
            }
            Self::Echo(number) => out.extend_from_slice(&[1, *number]),
            Self::Bye => out.push(2),
            Self::Drop(id) => {
                out.push(3);
                out.put_varint((*id).into());
            }
            Self::Show(show) => {
                out.push(4);
                show.encode(out);
            }
            Self::Ping(number) => Self::Drop(FIRST_PING + u32::from(*number)).encode(out),
        }
    }
}

impl<'a> Want<'a> {
    fn encode(&self, out: &mut Vec<u8>) {
        let (number, is_revised) = self.revision.pack(self.counter);
        let flags = [
            self.has_key,
            self.list_serial.is_some(),
            self.nonce.is_some(),
            self.cookie.is_some(),
            self.holes.is_some(),
            self.is_trial,
            // Relays of 0.5.0 queue only a subscriber that says that it can wait.
            true,
            is_revised,
        ];
        out.put_varint(number.into());
        out.extend_from_slice(&self.feed.0);
        out.push(self.intent as u8);
        self.needs.encode(out);
        out.put_varint(self.key_serial.into());
        out.push(flags.iter().rfold(0, |bits, flag| bits << 1 | u8::from(*flag)));
        self.list_serial.inspect(|serial| out.put_varint(*serial));
        self.nonce.inspect(|nonce| nonce.encode(out));
        self.cookie.inspect(|cookie| out.extend_from_slice(&cookie.0));
        if let Some(Holes { train, missing }) = self.holes {
            out.push(train);
            out.put_varint(missing);
        }
        out.put_varint((self.entries.len() + self.offers.len()) as u64);
        let as_entry =
            |&Offer { id, text }| Entry { id: FIRST_OFFER + id, lacking: false, cursor: NO_PLACE, text };
        for entry in self.entries.iter().copied().chain(self.offers.iter().map(as_entry)) {
            out.put_varint(u64::from(entry.id) << 1 | u64::from(entry.lacking));
            entry.cursor.encode(out);
            out.put_blob(entry.text.as_bytes());
        }
        self.extensions.put(out);
    }

    fn decode(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (number, feed) = (reader.varint32()?, FeedPrefix(reader.array()?));
        let intents = [Intent::Resume, Intent::Join, Intent::Race];
        let intent = *intents.get(usize::from(reader.byte()?)).ok_or(Malformed("unknown intent"))?;
        let (needs, key_serial, flags) = (Epoch::decode(reader)?, reader.varint32()?, reader.byte()?);
        let has = |bit: u8| flags >> bit & 1 == 1;
        let (revision, counter) = Revision::unpack(number, has(7));
        let list_serial = has(1).then(|| reader.varint()).transpose()?;
        let nonce = has(2).then(|| Nonce::decode(reader)).transpose()?;
        let cookie = has(3).then(|| reader.array().map(Cookie)).transpose()?;
        let holes =
            has(4).then(|| Ok(Holes { train: reader.byte()?, missing: reader.varint()? })).transpose()?;
        let count = reader.length()?;
        let entry = |_| {
            let head = reader.varint()?;
            let id = u32::try_from(head >> 1).map_err(|_| Malformed("integer out of range"))?;
            Ok(Entry { id, lacking: head & 1 == 1, cursor: Cursor::decode(reader)?, text: reader.text()? })
        };
        let mut entries = (0..count).map(entry).collect::<Result<Vec<_>, _>>()?;
        let offers = entries.extract_if(.., |entry| entry.id >= FIRST_OFFER && entry.cursor == NO_PLACE);
        let offers = offers.map(|entry| Offer { id: entry.id - FIRST_OFFER, text: entry.text }).collect();
        Ok(Self {
            counter,
            feed,
            intent,
            needs,
            is_trial: has(5),
            key_serial,
            has_key: has(0),
            list_serial,
            revision,
            nonce,
            cookie,
            holes,
            entries,
            offers,
            extensions: WantExtensions::read(reader.take(reader.rest().len())?)?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MAX_COUNTER, MAX_FRAGMENTS};

    fn longest_want() -> Want<'static> {
        Want {
            counter: MAX_COUNTER,
            feed: FeedPrefix([1; 8]),
            intent: Intent::Race,
            needs: Epoch::MAX,
            is_trial: true,
            key_serial: u32::MAX,
            has_key: true,
            list_serial: Some(u64::MAX),
            revision: Revision::NEWEST,
            nonce: Some(Nonce::default()),
            cookie: Some(Cookie([2; 12])),
            holes: Some(Holes { train: 3, missing: (1 << MAX_FRAGMENTS) - 1 }),
            entries: Vec::new(),
            offers: Vec::new(),
            extensions: WantExtensions::default(),
        }
    }

    #[test]
    fn requests_round_trip_and_no_prefix_is_read() {
        let cursor = Cursor::from_bytes(&[5, 9, 1]).unwrap();
        let entries = vec![Entry { id: u32::MAX, lacking: true, cursor, text: "SELECT" }];
        let offers = [0, Offer::MAX_ID].map(|id| Offer { id, text: "SELECT" }).into();
        for request in [
            Request::Want(Want { entries, offers, ..longest_want() }),
            Request::Want(Want { revision: Revision::default(), ..longest_want() }),
            Request::Want(Want { revision: Revision::TIMELINES, ..longest_want() }),
            Request::Echo(4),
            Request::Bye,
            Request::Drop(999),
            Request::Drop(0xa000_0000),
            Request::Ping(999),
        ] {
            let bytes = request.to_datagram(Tag(6));
            assert_eq!(Request::from_datagram(&bytes), Ok((Tag(6), request)));
            assert!((0..bytes.len()).all(|length| Request::from_datagram(&bytes[..length]).is_err()));
        }
    }

    #[test]
    fn a_want_is_laid_out_as_the_manual_says() {
        let entries =
            vec![Entry { id: 2, lacking: true, cursor: Cursor::from_bytes(&[5, 9, 1]).unwrap(), text: "Q" }];
        let holes = Some(Holes { train: 3, missing: 0x81 });
        let want = Want {
            counter: 7,
            revision: Revision::OLDEST,
            needs: Epoch(8),
            key_serial: 4,
            list_serial: Some(6),
            nonce: None,
            holes,
            entries,
            offers: vec![Offer { id: 3, text: "R" }],
            ..longest_want()
        };
        let fields: [&[u8]; 9] = [
            b"TPS2",
            &[9, 0, 0, 0, 0, 0, 0, 0],
            &[0, 0x87, 0x80, 0x80, 0x80, 1],
            &[1; 8],
            &[2, 8, 4, 0b1111_1011, 6],
            &[2; 12],
            &[3, 0x81, 1],
            &[2, 5, 5, 9, 1, 1, b'Q'],
            &[0x86, 0x80, 0x80, 0x80, 0x18, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x40, 0, 0, 1, b'R'],
        ];
        let mut expected = fields.concat();
        expected.resize(LEAST_WANT_BYTES, 0);
        assert_eq!(Request::Want(want).to_datagram(Tag(9)), expected);
    }

    #[test]
    fn a_header_keeps_to_its_limit() {
        assert!(Request::Want(longest_want()).to_datagram(Tag(6)).len() <= Want::MAX_HEADER_BYTES);
    }
}
