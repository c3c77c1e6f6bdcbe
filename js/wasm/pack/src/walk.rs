//! Tells what each byte of a module means, from the bytes before it.
//!
//! Packing and unpacking take the same walk. So an instruction that it does not know costs compression, and changes no
//! byte.

/// What a byte is, or is a part of.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Anything outside the functions.
    Data,
    Opcode,
    Local,
    Offset,
    Constant,
    Callee,
    /// Labels, types, alignments and the like.
    Small,
    /// A function's length, which begins it.
    Length,
}

pub const KINDS: usize = Kind::Length as usize + 1;

const CODE_SECTION: u8 = 10;

/// Calls `pass` for each next byte, until that has none.
pub fn walk(pass: &mut dyn FnMut(Kind) -> Option<u8>) {
    Walk { pass, at: 0 }.module();
}

struct Walk<'a> {
    pass: &'a mut dyn FnMut(Kind) -> Option<u8>,
    at: usize,
}

impl Walk<'_> {
    fn module(&mut self) -> Option<()> {
        self.bytes(Kind::Data, 8)?;
        loop {
            let (section, length) = (self.byte(Kind::Data)?, self.number(Kind::Data)?);
            if section == CODE_SECTION {
                (0..self.number(Kind::Data)?).try_for_each(|_| self.function())?;
            } else {
                self.bytes(Kind::Data, length)?;
            }
        }
    }

    fn function(&mut self) -> Option<()> {
        let end = self.number(Kind::Length)? + self.at;
        let groups_of_locals = self.number(Kind::Data)?;
        self.numbers(Kind::Data, 2 * groups_of_locals)?;
        while self.at < end {
            self.instruction()?;
        }
        Some(())
    }

    fn instruction(&mut self) -> Option<()> {
        let (kind, operands) = match self.byte(Kind::Opcode)? {
            // block, loop, if, br, br_if, global.get, global.set, memory.size and memory.grow
            0x02..=0x04 | 0x0c | 0x0d | 0x23 | 0x24 | 0x3f | 0x40 => (Kind::Small, 1),
            // br_table
            0x0e => (Kind::Small, self.number(Kind::Small)? + 1),
            // call
            0x10 => (Kind::Callee, 1),
            // call_indirect
            0x11 => (Kind::Small, 2),
            // local.get, local.set and local.tee
            0x20..=0x22 => (Kind::Local, 1),
            // Loads and stores, after their alignment
            0x28..=0x3e => self.byte(Kind::Small).map(|_| (Kind::Offset, 1))?,
            // i32.const and i64.const
            0x41 | 0x42 => (Kind::Constant, 1),
            // f32.const and f64.const
            0x43 => return self.bytes(Kind::Constant, 4),
            0x44 => return self.bytes(Kind::Constant, 8),
            0xfc => match self.byte(Kind::Small)? {
                // memory.copy and memory.fill
                0x0a => (Kind::Small, 2),
                0x0b => (Kind::Small, 1),
                _ => return Some(()),
            },
            _ => return Some(()),
        };
        self.numbers(kind, operands)
    }

    fn numbers(&mut self, kind: Kind, count: usize) -> Option<()> {
        (0..count).try_for_each(|_| self.number(kind).map(drop))
    }

    /// An LEB128 number. Only its lowest 28 bits are returned, so that all machines agree.
    fn number(&mut self, kind: Kind) -> Option<usize> {
        let (mut number, mut shift) = (0, 0);
        loop {
            let byte = self.byte(kind)?;
            if shift < 28 {
                number |= usize::from(byte & 0x7f) << shift;
                shift += 7;
            }
            if byte < 0x80 {
                return Some(number);
            }
        }
    }

    fn bytes(&mut self, kind: Kind, count: usize) -> Option<()> {
        (0..count).try_for_each(|_| self.byte(kind).map(drop))
    }

    fn byte(&mut self, kind: Kind) -> Option<u8> {
        self.at += 1;
        (self.pass)(kind)
    }
}
