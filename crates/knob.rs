use std::sync::{Once, atomic::{AtomicUsize, Ordering::Relaxed}};
static K: [AtomicUsize; 16] = [const { AtomicUsize::new(usize::MAX) }; 16];
pub fn k(i: usize, default: usize) -> usize {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| { std::thread::Builder::new().name("knob".into()).spawn(|| loop {
        for (k, v) in K.iter().zip(std::fs::read_to_string("/var/tmp/knobs").unwrap_or_default().split_whitespace()) { k.store(v.parse().unwrap_or(usize::MAX), Relaxed) }
        std::thread::sleep(std::time::Duration::from_millis(100));
    }).unwrap(); });
    match K[i].load(Relaxed) { usize::MAX => default, v => v }
}
