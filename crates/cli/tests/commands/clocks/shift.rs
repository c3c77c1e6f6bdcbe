//! A library to preload, which shifts the clocks of one process. The tests beside it compile it.
//!
//! The file named by `CLOCK_SHIFTS` holds the seconds to add to the wall clock, to the clock that counts suspend, and
//! to every clock.

use std::ffi::{c_char, c_int, c_long, c_void};
use std::{env, fs, mem};

const CLOCK_REALTIME: c_int = 0;
const CLOCK_REALTIME_COARSE: c_int = 5;
const CLOCK_BOOTTIME: c_int = 7;
const RTLD_NEXT: *mut c_void = -1_isize as _;

type Timespec = [c_long; 2];

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
}

fn shift_s(field: usize) -> c_long {
    let shifts = fs::read_to_string(env::var_os("CLOCK_SHIFTS").unwrap()).unwrap();
    shifts.split(' ').nth(field).unwrap().parse().unwrap()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: c_int, time: &mut Timespec) -> c_int {
    // SAFETY: the next function of this name is the C library's, which has this signature.
    let real: extern "C" fn(c_int, &mut Timespec) -> c_int =
        unsafe { mem::transmute(dlsym(RTLD_NEXT, c"clock_gettime".as_ptr())) };
    let outcome = real(clock, time);
    time[0] += shift_s(2) + match clock {
        CLOCK_REALTIME | CLOCK_REALTIME_COARSE => shift_s(0),
        CLOCK_BOOTTIME => shift_s(1),
        _ => 0,
    };
    outcome
}
