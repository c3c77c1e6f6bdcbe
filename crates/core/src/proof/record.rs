//! An amendment without its bars: as it is hashed, and as a proof shows it after another.

use super::lane::MAX_NAME_BYTES;
use super::stats::{Scale, Stats};
use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::query::Filter;
use crate::{Amendment, Epoch, Price, Qty, Seq, Side, Trade};

/// The bits of the flags that hold the side.
const SIDE: u8 = 3;
/// In the flags, says that a new price and quantity follow.
const CORRECTS: u8 = 1 << 2;
/// In the flags of a proof, these say that the kind and symbol follow, the `ref` and `id`, the epoch, and the scale.
const STATES: [u8; 4] = [1 << 3, 1 << 4, 1 << 5, 1 << 6];

/// The fields that are hashed, each as it is hashed. So no two records that differ have one digest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    /// The kind, which is empty if it is the regular one, and the symbol.
    names: [&'a str; 2],
    /// The trade's `ref` and the amendment's `id`.
    ids: [&'a str; 2],
    epoch: Epoch,
    seq: u64,
    time_ns: u64,
    side: Side,
    /// That of its prices and quantities, and of its bars.
    pub scale: Scale,
    /// In units of the scale.
    was: (i64, u64),
    now: Option<(i64, u64)>,
}

impl<'a> Record<'a> {
    /// What a proof shows a notice's first record after.
    pub const START: Self = Self {
        names: [""; 2],
        ids: [""; 2],
        epoch: Epoch(0),
        seq: 0,
        time_ns: 0,
        side: Side::ALL[0],
        scale: Scale(0),
        was: (0, 0),
        now: None,
    };

    /// `scale` must divide the amendment's prices and quantities.
    pub(crate) fn of(Amendment { was, epoch, now, id, .. }: &'a Amendment, scale: Scale) -> Self {
        let units = |(price, qty): (Price, Qty)| (price.0 / scale.price_unit(), qty.0 / scale.qty_unit());
        Self {
            names: [if was.kind.is_regular() { "" } else { was.kind.name() }, &was.symbol],
            ids: [&was.reference, id],
            epoch: *epoch,
            seq: was.seq.0,
            time_ns: was.time_ns,
            side: was.side,
            scale,
            was: units((was.price, was.qty)),
            now: now.map(units),
        }
    }

    /// Reads it as it is hashed and stored.
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (names, ids) = ([reader.text()?, reader.text()?], [reader.text()?, reader.text()?]);
        let (epoch, seq, time_ns) = (Epoch::decode(reader)?, reader.varint()?, reader.varint()?);
        let (flags, scale) = (reader.byte()?, Scale(reader.byte()?));
        let (side, was) = (side_of(flags & !CORRECTS)?, (reader.signed()?, reader.varint()?));
        let now = if flags & CORRECTS > 0 { Some((reader.signed()?, reader.varint()?)) } else { None };
        Ok(Self { names, ids, epoch, seq, time_ns, side, scale, was, now })
    }

    /// Appends it in that form.
    #[inline]
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        let Self { names: [kind, symbol], ids: [reference, id], .. } = *self;
        for text in [kind, symbol, reference, id] {
            if text.is_empty() { out.push(0) } else { out.put_blob(text.as_bytes()) }
        }
        for number in [self.epoch.0, self.seq, self.time_ns] {
            out.put_varint(number);
        }
        out.extend([self.flags(), self.scale.0]);
        let mut put_version = |(price, qty)| {
            out.put_signed(price);
            out.put_varint(qty);
        };
        put_version(self.was);
        self.now.into_iter().for_each(put_version);
    }

    /// Reads the one that a proof shows after it.
    #[inline(always)]
    pub(crate) fn read_next(&self, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (flags, mut next) = (reader.byte()?, Self { ids: [""; 2], now: None, ..*self });
        let [has_names, has_ids, has_epoch, has_scale] = STATES.map(|bit| flags & bit > 0);
        next.side = side_of(flags & (SIDE | 1 << 7))?;
        if has_names {
            next.names = [reader.text()?, reader.text()?];
            // They are hashed again for each record that leaves them out.
            if next.names[0].len() + next.names[1].len() > MAX_NAME_BYTES {
                return Err(Malformed("a name is too long"));
            }
        }
        if has_ids {
            next.ids = [reader.text()?, reader.text()?];
        }
        if has_epoch {
            next.epoch = Epoch::decode(reader)?;
        }
        if has_scale {
            next.scale = Scale(reader.byte()?);
        }
        next.seq = self.seq.wrapping_add_signed(reader.signed()?);
        next.time_ns = self.time_ns.wrapping_add_signed(reader.signed()?);
        next.was = (self.was.0.wrapping_add(reader.signed()?), reader.varint()?);
        if flags & CORRECTS > 0 {
            next.now = Some((next.was.0.wrapping_add(reader.signed()?), reader.varint()?));
        }
        Ok(next)
    }

    /// Appends `next` in that form.
    pub fn put_next(&self, next: &Self, out: &mut Vec<u8>) {
        let stated @ [has_names, has_ids, has_epoch, has_scale] = [
            next.names != self.names,
            next.ids != [""; 2],
            next.epoch != self.epoch,
            next.scale != self.scale,
        ];
        out.push(
            STATES.iter().zip(stated).fold(next.flags(), |flags, (bit, is)| flags | (bit * u8::from(is))),
        );
        let texts = has_names.then_some(next.names).into_iter().chain(has_ids.then_some(next.ids));
        texts.flatten().for_each(|text| out.put_blob(text.as_bytes()));
        if has_epoch {
            next.epoch.encode(out);
        }
        out.extend(has_scale.then_some(next.scale.0));
        out.put_signed(next.seq.wrapping_sub(self.seq).cast_signed());
        out.put_signed(next.time_ns.wrapping_sub(self.time_ns).cast_signed());
        let mut before = self.was.0;
        for (price, qty) in [next.was].into_iter().chain(next.now) {
            out.put_signed(price.wrapping_sub(std::mem::replace(&mut before, price)));
            out.put_varint(qty);
        }
    }

    /// Whether its trade passes `filter` before the amendment or after it.
    #[inline]
    pub(crate) fn passes(&self, filter: &Filter) -> bool {
        let matches = |units| {
            let (price, qty) = self.scaled(units);
            filter.matches(price, qty, self.side)
        };
        matches(self.was) || self.now.is_some_and(matches)
    }

    /// The amendment, with empty bars.
    pub(crate) fn amendment(&self) -> Result<Amendment, Malformed> {
        let Self { names: [kind, symbol], ids: [reference, id], epoch, time_ns, side, .. } = *self;
        let (kind, (price, qty)) =
            (kind.parse().map_err(|_| Malformed("unknown kind"))?, self.scaled(self.was));
        let (seq, symbol, reference) = (Seq(self.seq), symbol.into(), reference.into());
        Ok(Amendment {
            was: Trade { seq, time_ns, symbol, price, qty, side, reference, kind },
            epoch,
            now: self.now.map(|units| self.scaled(units)),
            id: id.into(),
            symbol_bar: Stats::EMPTY,
            market_bar: Stats::EMPTY,
        })
    }

    fn flags(&self) -> u8 {
        self.side as u8 | if self.now.is_some() { CORRECTS } else { 0 }
    }

    #[inline]
    fn scaled(&self, (price, qty): (i64, u64)) -> (Price, Qty) {
        (Price(price.wrapping_mul(self.scale.price_unit())), Qty(qty.wrapping_mul(self.scale.qty_unit())))
    }
}

fn side_of(bits: u8) -> Result<Side, Malformed> {
    Side::ALL.get(usize::from(bits)).copied().ok_or(Malformed("unknown side"))
}
