//! How anything longer than a number passes. The caller writes it to [`input`] before a call, and reads it from
//! [`output`] after it.

use std::cell::RefCell;
use std::error::Error;

pub type Outcome = Result<(), Box<dyn Error>>;

thread_local! {
    static INPUT: RefCell<Vec<u8>> = RefCell::default();
    static OUTPUT: RefCell<Vec<u8>> = RefCell::default();
}

/// Makes the input this long, and returns where to write it.
#[unsafe(no_mangle)]
pub extern "C" fn input(length: usize) -> *mut u8 {
    INPUT.with_borrow_mut(|input| {
        input.resize(length, 0);
        input.as_mut_ptr()
    })
}

/// Where the last call's output is.
#[unsafe(no_mangle)]
pub extern "C" fn output() -> *const u8 {
    OUTPUT.with_borrow(|output| output.as_ptr())
}

/// How long it is.
#[unsafe(no_mangle)]
pub extern "C" fn output_length() -> usize {
    OUTPUT.with_borrow(Vec::len)
}

/// Runs `act` on the input and an empty output. An error becomes the output.
pub fn attempt(act: impl FnOnce(&[u8], &mut Vec<u8>) -> Outcome) -> bool {
    OUTPUT.with_borrow_mut(|output| {
        output.clear();
        read_input(|input| act(input, output)).map_err(|error| *output = error.to_string().into()).is_ok()
    })
}

/// Whether no call is using the input. One that has trapped does so for ever.
pub fn is_free() -> bool {
    INPUT.with(|input| input.try_borrow_mut().is_ok())
}

pub fn read_input<T>(read: impl FnOnce(&[u8]) -> T) -> T {
    INPUT.with_borrow(|input| read(input))
}

/// An error for the caller, led by the name of the class to throw it as.
pub fn throw(class: &str, error: impl ToString) -> Box<dyn Error> {
    format!("{class} {}", tickproof_core::secret::hide_urls(&error.to_string())).into()
}
