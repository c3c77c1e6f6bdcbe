//! The exchange's signatures of one edge's quotes and movers, as the feed carries them.

use tickproof_core::codec::{Encoded, Malformed, Reader};
use tickproof_core::proof::quote::Short;
use tickproof_core::proof::quoted::{SignedStatement, Statement};
use tickproof_core::{Feed, Head, Keyring, Rejection, Signer, Stint};

/// Whether each of the three statements has the salt, and whether it has the movers.
pub(super) const KINDS: [(bool, bool); 3] = [(true, false), (false, true), (true, true)];

/// The three signatures with all that they sign, so that a node can check it and pass it on before it has derived anything.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attestation {
    /// That with both the salt and the movers.
    statement: Statement,
    stint: Stint,
    root: Short,
    /// By [`KINDS`].
    signatures: [[u8; 64]; 3],
}

fn of_kind(both: &Statement, (has_salt, has_movers): (bool, bool)) -> Statement {
    Statement {
        salt: both.salt.filter(|_| has_salt),
        movers: both.movers.clone().filter(|_| has_movers),
        ..*both
    }
}

impl Attestation {
    pub(super) fn sign(feed: &Feed, both: Statement, stint: Stint, root: Short, signer: &Signer) -> Self {
        let sign = |kind| signer.sign_statement(feed, of_kind(&both, kind), &stint, kind.0.then_some(&root));
        Self { signatures: KINDS.map(|kind| sign(kind).signature), statement: both, stint, root }
    }

    pub(super) fn statements(&self) -> [SignedStatement; 3] {
        std::array::from_fn(|at| SignedStatement {
            statement: of_kind(&self.statement, KINDS[at]),
            signature: self.signatures[at],
        })
    }

    /// Checks that the exchange signed every byte of it, for the epoch of `head` and with its key.
    pub(crate) fn check(&self, head: &Head, keyring: &mut Keyring) -> Result<(), Rejection> {
        if (self.statement.epoch, self.statement.serial) != (head.epoch, head.serial) {
            return Err(Rejection::WrongRoot);
        }
        self.statements().iter().try_for_each(|signed| {
            keyring.verify_statement(signed, &self.stint, signed.statement.salt.and(Some(&self.root)))
        })
    }

    /// Its statement with both the salt and the movers, and its stint.
    pub(super) fn said(&self) -> (&Statement, &Stint) {
        (&self.statement, &self.stint)
    }

    /// Whether it signs just these. After a rollback two histories share an epoch and a key.
    pub(super) fn is_of(&self, statement: &Statement, stint: &Stint, root: &Short) -> bool {
        (&self.statement, &self.stint, &self.root) == (statement, stint, root)
    }
}

impl Encoded for Attestation {
    fn encode(&self, out: &mut Vec<u8>) {
        self.statement.encode(out);
        out.push(self.stint.stamp().is_some().into());
        self.stint.stamp().inspect(|stamp| stamp.encode(out));
        out.extend_from_slice(&self.root);
        out.extend_from_slice(self.signatures.as_flattened());
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        const WRONG: Malformed = Malformed("not an attestation of quotes");
        let statement =
            Some(Statement::decode(reader)?).filter(|it| it.salt.is_some() && it.movers.is_some());
        let stint = match reader.byte()? {
            0 => Stint::default(),
            1 => Stint::from_stamp(reader.take(32)?).filter(|it| it.stamp().is_some()).ok_or(WRONG)?,
            _ => return Err(WRONG),
        };
        let (root, signatures) = (reader.array()?, [reader.array()?, reader.array()?, reader.array()?]);
        Ok(Self { statement: statement.ok_or(WRONG)?, stint, root, signatures })
    }
}
