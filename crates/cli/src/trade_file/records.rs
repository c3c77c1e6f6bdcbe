//! Splits text into lines and fields, as it arrives, and knows which line each record starts on.

use std::io::{BufRead, BufReader, Read};

use anyhow::Result;
use csv_core::{ReadRecordResult, ReaderBuilder};

use super::bad_line;
use crate::exit::bad_input;

/// Far more than any trade file's row. It bounds what a binary file or an unclosed quote makes us hold.
const MAX_RECORD_BYTES: usize = 1 << 20;

/// Lines that end in LF, CRLF or CR.
pub struct Lines {
    source: BufReader<Box<dyn Read + Send>>,
    /// The number of the last line read, from 1.
    pub number: u64,
    /// The last line ended in CR, so a LF that follows is no line. Looking ahead for it would stall a pipe.
    after_cr: bool,
    /// The text ended within the last line read.
    pub is_unended: bool,
    /// A line that was read, and is to come again.
    pub again: Option<Vec<u8>>,
}

impl Lines {
    pub fn new(source: Box<dyn Read + Send>) -> Self {
        let source = BufReader::with_capacity(1 << 16, source);
        Self { source, number: 0, after_cr: false, is_unended: false, again: None }
    }

    /// Replaces `line` with the next one, ended by LF whatever ended it. False at the end of the text.
    pub fn next(&mut self, line: &mut Vec<u8>) -> Result<bool> {
        if let Some(again) = self.again.take() {
            *line = again;
            return Ok(true);
        }
        line.clear();
        while !self.is_unended {
            let available = self.source.fill_buf().map_err(bad_input)?;
            if available.is_empty() && line.trim_ascii().is_empty() {
                break;
            }
            self.is_unended = available.is_empty();
            if std::mem::take(&mut self.after_cr) && available.starts_with(b"\n") {
                self.source.consume(1);
                continue;
            }
            let end = memchr::memchr2(b'\n', b'\r', available);
            let (length, finished) = (end.unwrap_or(available.len()), end.is_some() || available.is_empty());
            line.extend_from_slice(&available[..length]);
            self.after_cr = available.get(length) == Some(&b'\r');
            self.source.consume(length + usize::from(end.is_some()));
            if line.len() > MAX_RECORD_BYTES {
                return Err(bad_line(self.number + 1, "it is over 1 MiB long, so this is no trade file"));
            }
            if finished {
                line.push(b'\n');
                self.number += 1;
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The fields of one record.
pub struct Record {
    parser: csv_core::Reader,
    bytes: Vec<u8>,
    /// Where each field ends in `bytes`.
    ends: Vec<usize>,
    width: usize,
}

impl Record {
    pub fn new(separator: u8) -> Self {
        let parser = ReaderBuilder::new().delimiter(separator).build();
        Self { parser, bytes: Vec::new(), ends: Vec::new(), width: 0 }
    }

    pub fn width(&self) -> usize {
        self.width
    }

    /// A field, without its quotes. Those past the end are empty.
    pub fn field(&self, index: usize) -> &[u8] {
        match index {
            _ if index >= self.width => &[],
            0 => &self.bytes[..self.ends[0]],
            _ => &self.bytes[self.ends[index - 1]..self.ends[index]],
        }
    }

    pub fn contains(&self, byte: u8) -> bool {
        self.ends[..self.width].last().is_some_and(|end| memchr::memchr(byte, &self.bytes[..*end]).is_some())
    }

    pub fn fields(&self) -> impl Iterator<Item = &[u8]> {
        (0..self.width).map(|index| self.field(index))
    }

    /// Splits `line`, and takes more from `lines` while a quote is open. False if they end first, which also ends
    /// the last field.
    pub fn split(&mut self, line: &mut Vec<u8>, mut lines: Option<&mut Lines>) -> Result<bool> {
        let mut length = 0;
        self.width = 0;
        if line == b"\n" {
            return Ok(true);
        }
        while length <= MAX_RECORD_BYTES {
            // With this much room the parser stops only at the end of the record or of the line.
            self.bytes.resize(self.bytes.len().max(length + line.len() + 1), 0);
            self.ends.resize(self.ends.len().max(self.width + line.len() + 1), 0);
            let (outcome, _, written, fields) =
                self.parser.read_record(line, &mut self.bytes[length..], &mut self.ends[self.width..]);
            (length, self.width) = (length + written, self.width + fields);
            if outcome == ReadRecordResult::Record {
                return Ok(true);
            }
            if !lines.as_mut().map_or(Ok(false), |lines| lines.next(line))? {
                break;
            }
        }
        self.parser.reset();
        self.ends[self.width] = length;
        self.width += 1;
        Ok(false)
    }
}
