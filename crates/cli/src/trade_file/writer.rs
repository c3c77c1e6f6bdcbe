//! Writes trades as standard CSV.

use std::io::{self, BufWriter, Write};

use tickproof_core::{Submission, TradeKind};

/// Buffers, so it needs [`Self::flush`] at the end.
pub struct Writer<W: Write>(BufWriter<W>);

impl<W: Write> Writer<W> {
    /// Writes the header.
    pub fn new(out: W) -> io::Result<Self> {
        Self::with_kinds(out, false)
    }

    /// The same with a last column of kinds, if it `has_kinds`. Each row must then be given one.
    pub fn with_kinds(out: W, has_kinds: bool) -> io::Result<Self> {
        let mut out = BufWriter::with_capacity(1 << 16, out);
        writeln!(out, "{}{}", super::PARTS[..super::ACTION].join(","), if has_kinds { ",kind" } else { "" })?;
        Ok(Self(out))
    }

    pub fn write(&mut self, trade: &Submission<'_>) -> io::Result<()> {
        self.write_as(None, trade)
    }

    pub fn write_as(&mut self, kind: Option<TradeKind>, trade: &Submission<'_>) -> io::Result<()> {
        write_text(&mut self.0, trade.symbol)?;
        write!(self.0, ",{},{},{},", trade.price, trade.qty, trade.side.name().unwrap_or(""))?;
        write_text(&mut self.0, trade.reference)?;
        kind.iter().try_for_each(|kind| write!(self.0, ",{kind}"))?;
        self.0.write_all(b"\n")
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

pub(super) fn write_text(out: &mut impl Write, text: &str) -> io::Result<()> {
    if text.contains([',', '"', '\n', '\r']) {
        write!(out, "\"{}\"", text.replace('"', "\"\""))
    } else {
        out.write_all(text.as_bytes())
    }
}
