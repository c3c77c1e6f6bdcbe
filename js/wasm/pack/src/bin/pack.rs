//! Packs the module on standard input to standard output.

use std::io::{self, Read, Write};

fn main() -> io::Result<()> {
    let mut module = Vec::new();
    io::stdin().read_to_end(&mut module)?;
    io::stdout().write_all(&tickproof_pack::pack(module))
}
