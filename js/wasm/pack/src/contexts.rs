//! What the bytes so far say of the next one. A byte of data counts as an instruction without operands.

use crate::walk::{KINDS, Kind};

pub const CONTEXTS: usize = 5;
const PLACES_BITS: u32 = 18;

pub struct History {
    pub bytes: Vec<u8>,
    /// Where each instruction starts.
    starts: Vec<u32>,
    /// The last eight opcodes, with the newest lowest.
    opcodes: u64,
    /// Hashes of the present instruction so far, and of the whole one before it.
    present: u32,
    last: u32,
    /// The last four bytes of each kind.
    recent: [u32; KINDS],
    /// The first byte of the offset before the last.
    functions: u32,
    /// For a hash of opcodes, the instruction that last came after them.
    places: Vec<u32>,
    /// An earlier instruction that the present one is likely to resemble, and how well its neighbours did.
    twin: usize,
    misses: u32,
    guess: u8,
}

fn mix(hash: u32, value: u32) -> u32 {
    (hash.rotate_left(11) ^ value).wrapping_add(1).wrapping_mul(0x9e37_79b1)
}

impl History {
    pub fn new(length: usize) -> Self {
        let mut starts = Vec::with_capacity(length + 1);
        starts.push(0);
        Self {
            bytes: Vec::with_capacity(length),
            starts,
            opcodes: 0,
            present: 0,
            last: 0,
            recent: [0; KINDS],
            functions: 0,
            places: vec![0; 1 << PLACES_BITS],
            twin: 0,
            misses: 0,
            guess: 0,
        }
    }

    /// Hashes of what may foretell the next byte, and how far the twin's byte can be trusted, from 0 to 3.
    pub fn contexts(&mut self, kind: Kind) -> ([u32; CONTEXTS], usize) {
        if matches!(kind, Kind::Data | Kind::Opcode | Kind::Length) {
            self.begin(kind);
        }
        let done = self.bytes.len() - self.starts[self.starts.len() - 1] as usize;
        self.guess = self.bytes.get(self.starts[self.twin] as usize + done).copied().unwrap_or(0);
        let (opcodes, own, locals) = (self.opcodes as u32, self.recent[kind as usize], self.recent[Kind::Local as usize]);
        let [a, b] = match kind {
            Kind::Data | Kind::Length => [opcodes & 0xffff, opcodes],
            Kind::Opcode => [opcodes & 0xff_ffff, mix(opcodes, (self.opcodes >> 32) as u32 & 0xffff)],
            Kind::Local => [mix(self.functions, opcodes & 0xffff), mix(self.functions, own & 0xffff)],
            Kind::Offset => [mix(own & 0xffff, 0), mix(self.functions, locals & 0xff)],
            _ => [opcodes & 0xff_ffff, own & 0xffff],
        };
        let c = match kind {
            Kind::Data | Kind::Length => opcodes & 0xff_ffff,
            Kind::Opcode => opcodes & 0xffff,
            Kind::Local => own & 0xff_ffff,
            Kind::Offset => own >> 8 & 0xff,
            _ => self.functions,
        };
        let guess = u32::from(self.guess) | (self.misses & 0x1f) << 8;
        let present = mix(self.present, kind as u32);
        let mut hashes = [self.last, a, b, c, guess];
        for (number, hash) in hashes.iter_mut().enumerate() {
            *hash = mix(if number == 4 { kind as u32 } else { present } + number as u32, *hash);
        }
        (hashes, (self.misses & 0xffff).count_ones().div_ceil(2).min(3) as usize)
    }

    fn begin(&mut self, kind: Kind) {
        self.functions += u32::from(kind == Kind::Length);
        (self.last, self.present) = (self.present, 0);
        let number = self.starts.len();
        self.starts.push(self.bytes.len() as u32);
        let hash = mix(mix(0, self.opcodes as u32), (self.opcodes >> 32) as u32);
        let place = &mut self.places[(hash >> (32 - PLACES_BITS)) as usize];
        self.twin += 1;
        if *place > 0 && (self.misses & 0xff).count_ones() > 1 {
            self.twin = *place as usize;
        }
        *place = number as u32;
    }

    pub fn push(&mut self, kind: Kind, byte: u8) {
        self.bytes.push(byte);
        self.misses = self.misses << 1 | u32::from(byte != self.guess);
        self.present = mix(self.present, byte.into());
        self.recent[kind as usize] = self.recent[kind as usize] << 8 | u32::from(byte);
        if matches!(kind, Kind::Data | Kind::Opcode) {
            self.opcodes = self.opcodes << 8 | u64::from(byte);
        }
    }
}
