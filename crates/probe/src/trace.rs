//! Notes when sampled sends and all frames pass each step, in the file that `FLOTILLA_TRACE` names.

use std::{
    fs::File,
    io::{BufWriter, Write},
    sync::{LazyLock, Mutex},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

type Marks = Mutex<Vec<(u128, &'static str, u64, u64)>>;

static MARKS: LazyLock<Option<&'static Marks>> = LazyLock::new(|| {
    let mut file = BufWriter::new(File::create(std::env::var_os("FLOTILLA_TRACE")?).ok()?);
    let marks: &Marks = Box::leak(Box::default());
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(Duration::from_millis(500));
            let taken = std::mem::take(&mut *marks.lock().unwrap());
            taken.iter().for_each(|(at, step, key, more)| _ = writeln!(file, "{at} {step} {key:x} {more}"));
            _ = file.flush();
        }
    });
    Some(marks)
});

pub fn frame(step: &'static str, hash: &[u8; 32], ago: Duration, more: u64) {
    if let Some(marks) = *MARKS {
        let at = (SystemTime::now().duration_since(UNIX_EPOCH).unwrap() - ago).as_micros();
        marks.lock().unwrap().push((
            at,
            step,
            u64::from_le_bytes(hash[1..9].try_into().unwrap()) >> 24,
            more,
        ));
    }
}

pub fn send(step: &'static str, hash: &[u8; 32], ago: Duration, more: u64) {
    if hash[0] == 0 {
        frame(step, hash, ago, more);
    }
}

/// A setting for an experiment.
pub fn knob(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |it| it.parse().unwrap())
}

/// A number that changes every 300 ms on all machines at once, so that an experiment's settings meet the same noise.
pub fn turn() -> u64 {
    static MASK: LazyLock<u64> = LazyLock::new(|| knob("TURNS", 0));
    (SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() / 300) as u64 % 1009 * 2654435761
        / 8192
        & *MASK
}
