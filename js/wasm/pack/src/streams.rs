//! Sorts a module's bytes by what they mean. Runs of opcodes then repeat even where their operands differ.
//!
//! Splitting and joining take the same walk, which chooses each byte's stream from the bytes before it. So an
//! instruction that the walk does not know costs compression, and changes no byte.

#[derive(Clone, Copy)]
enum Stream {
    Opcodes,
    Labels,
    Locals,
    Offsets,
    Constants,
    Callees,
    Other,
}

pub const STREAMS: usize = Stream::Other as usize + 1;

const CODE_SECTION: u8 = 10;

#[cfg(feature = "encoder")]
pub fn split(module: &[u8]) -> [Vec<u8>; STREAMS] {
    let (mut streams, mut bytes) = (<[Vec<u8>; STREAMS]>::default(), module.iter().copied());
    Walk { pass: |stream| bytes.next().inspect(|byte| streams[stream as usize].push(*byte)), at: 0 }.module();
    streams
}

pub fn join(mut streams: [&[u8]; STREAMS]) -> Vec<u8> {
    let mut module = Vec::with_capacity(streams.iter().map(|stream| stream.len()).sum());
    let pass =
        |stream| streams[stream as usize].split_off_first().copied().inspect(|byte| module.push(*byte));
    Walk { pass, at: 0 }.module();
    module
}

/// `pass` moves the module's next byte to or from a stream, until there is none.
struct Walk<P> {
    pass: P,
    at: usize,
}

impl<P: FnMut(Stream) -> Option<u8>> Walk<P> {
    fn module(&mut self) -> Option<()> {
        self.bytes(Stream::Other, 8)?;
        loop {
            let (section, length) = (self.byte(Stream::Other)?, self.number(Stream::Other)?);
            if section == CODE_SECTION {
                (0..self.number(Stream::Other)?).try_for_each(|_| self.function())?;
            } else {
                self.bytes(Stream::Other, length)?;
            }
        }
    }

    fn function(&mut self) -> Option<()> {
        let end = self.number(Stream::Other)? + self.at;
        let groups_of_locals = self.number(Stream::Opcodes)?;
        self.numbers(Stream::Opcodes, 2 * groups_of_locals)?;
        while self.at < end {
            self.instruction()?;
        }
        Some(())
    }

    fn instruction(&mut self) -> Option<()> {
        let (stream, operands) = match self.byte(Stream::Opcodes)? {
            // block, loop, if, global.get, global.set, memory.size and memory.grow
            0x02..=0x04 | 0x23 | 0x24 | 0x3f | 0x40 => (Stream::Opcodes, 1),
            // br and br_if
            0x0c | 0x0d => (Stream::Labels, 1),
            // br_table
            0x0e => (Stream::Labels, self.number(Stream::Labels)? + 1),
            // call
            0x10 => (Stream::Callees, 1),
            // call_indirect
            0x11 => (Stream::Opcodes, 2),
            // local.get, local.set and local.tee
            0x20..=0x22 => (Stream::Locals, 1),
            // Loads and stores, after their alignment
            0x28..=0x3e => self.byte(Stream::Opcodes).map(|_| (Stream::Offsets, 1))?,
            // i32.const and i64.const
            0x41 | 0x42 => (Stream::Constants, 1),
            // f32.const and f64.const
            0x43 => return self.bytes(Stream::Constants, 4),
            0x44 => return self.bytes(Stream::Constants, 8),
            0xfc => match self.byte(Stream::Opcodes)? {
                // memory.copy and memory.fill
                0x0a => (Stream::Opcodes, 2),
                0x0b => (Stream::Opcodes, 1),
                _ => return Some(()),
            },
            0xfd => match self.number(Stream::Opcodes)? {
                // v128's loads and stores
                0x00..=0x0b | 0x5c | 0x5d => self.byte(Stream::Opcodes).map(|_| (Stream::Offsets, 1))?,
                // v128.const and i8x16.shuffle
                0x0c | 0x0d => return self.bytes(Stream::Constants, 16),
                // Those that name a lane, some after an offset
                0x15..=0x22 => (Stream::Opcodes, 1),
                0x54..=0x5b => (Stream::Opcodes, 3),
                _ => return Some(()),
            },
            _ => return Some(()),
        };
        self.numbers(stream, operands)
    }

    fn numbers(&mut self, stream: Stream, count: usize) -> Option<()> {
        (0..count).try_for_each(|_| self.number(stream).map(drop))
    }

    /// An LEB128 number. Only its lowest 28 bits are returned, so that all machines agree.
    #[inline]
    fn number(&mut self, stream: Stream) -> Option<usize> {
        let (mut number, mut shift) = (0, 0);
        loop {
            let byte = self.byte(stream)?;
            if shift < 28 {
                number |= usize::from(byte & 0x7f) << shift;
                shift += 7;
            }
            if byte < 0x80 {
                return Some(number);
            }
        }
    }

    fn bytes(&mut self, stream: Stream, count: usize) -> Option<()> {
        (0..count).try_for_each(|_| self.byte(stream).map(drop))
    }

    #[inline]
    fn byte(&mut self, stream: Stream) -> Option<u8> {
        self.at += 1;
        (self.pass)(stream)
    }
}
