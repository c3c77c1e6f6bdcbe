//! The flag that names the operator's file.

use std::path::PathBuf;

use anyhow::Result;
use tickproof_exchange::Operator;

#[derive(clap::Args)]
pub struct OperatorFile {
    /// operator.toml, from `init`
    #[arg(long, value_name = "FILE")]
    operator: PathBuf,
}

impl OperatorFile {
    pub fn load(&self) -> Result<Operator> {
        Operator::load(&self.operator)
    }
}
