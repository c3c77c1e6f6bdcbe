//! The subcommands. Each module has `Args`, whose doc comment is its help, and `run(Args) -> Result<()>`,
//! which starts the runtime that suits it.

mod amend;
mod amendments;
mod archive;
mod backup;
mod bench;
mod demo;
mod exchange;
mod generate;
mod init;
mod keys;
mod kinds;
mod liar;
mod members;
mod position;
mod probe;
mod progress;
mod publish;
mod publishers;
mod query;
mod recover;
mod relay;
mod relays;
mod restore;
mod salvage;
mod serve;
mod status;
mod streams;
mod symbols;
mod tokens;
mod up;
mod verify;
mod watch;
mod witnesses;

macro_rules! commands {
    ($($variant:ident => $module:ident,)*) => {
        #[derive(clap::Subcommand)]
        #[allow(clippy::large_enum_variant, reason = "a process makes one")]
        pub enum Command {
            $($variant($module::Args),)*
        }

        impl Command {
            pub fn run(self) -> anyhow::Result<()> {
                match self {
                    $(Self::$variant(args) => $module::run(args),)*
                }
            }
        }
    };
}

// In the order of `--help`.
commands! {
    Demo => demo,
    Up => up,
    Relay => relay,
    Publish => publish,
    Position => position,
    Amend => amend,
    Watch => watch,
    Query => query,
    Symbols => symbols,
    Serve => serve,
    Verify => verify,
    Generate => generate,
    Bench => bench,
    Init => init,
    Exchange => exchange,
    Status => status,
    Probe => probe,
    Relays => relays,
    Witnesses => witnesses,
    Archive => archive,
    Keys => keys,
    Tokens => tokens,
    Kinds => kinds,
    Amendments => amendments,
    Streams => streams,
    Publishers => publishers,
    Progress => progress,
    Members => members,
    Backup => backup,
    Restore => restore,
    Recover => recover,
    Salvage => salvage,
    Liar => liar,
}
