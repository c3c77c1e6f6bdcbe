//! Busts and corrections: `trades` tells of them, `amended_trades` nets them out, and no relay can change either.

mod properties;
