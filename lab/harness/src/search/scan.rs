//! Looks for 32-byte secrets in memory, files and streams: negated or not, in either byte order, raw or in hex.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io, iter,
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

use aho_corasick::AhoCorasick;
use bitcoin::hex::DisplayHex;
use k256::Scalar;
use rustix::process::Pid;

const FORMS_PER_SECRET: usize = 8;

/// The indices of the secrets that were found, each with whether it was raw.
pub type Found = BTreeSet<(usize, bool)>;

/// Knows the secrets to look for.
pub struct Scanner(AhoCorasick);

impl Scanner {
    /// Finds are told by their index among these.
    pub fn new(secrets: impl Iterator<Item = Scalar>) -> Self {
        let signs = secrets.flat_map(|secret| [secret, -secret]).map(|scalar| scalar.to_bytes().to_vec());
        let orders = signs.flat_map(|bytes| [bytes.iter().rev().copied().collect(), bytes]);
        let forms = orders.flat_map(|bytes: Vec<u8>| [bytes.to_lower_hex_string().into_bytes(), bytes]);
        Self(AhoCorasick::new(forms).expect("the patterns are few and short"))
    }

    /// The secrets in these bytes.
    pub fn bytes(&self, bytes: &[u8]) -> Found {
        let hits = self.0.find_overlapping_iter(bytes);
        hits.map(|hit| (hit.pattern().as_usize() / FORMS_PER_SECRET, hit.len() == 32)).collect()
    }

    /// Every readable mapping of a paused process: stacks, and heap that has been freed, too.
    pub fn memory(&self, pid: Pid) -> io::Result<Found> {
        let folder = Path::new("/proc").join(pid.as_raw_nonzero().to_string());
        let (memory, pagemap) = (File::open(folder.join("mem"))?, File::open(folder.join("pagemap"))?);
        let mut found = Found::new();
        for line in fs::read_to_string(folder.join("maps"))?.lines() {
            let (range, rest) = line.split_once(' ').expect("a mapping has fields");
            // The kernel's own page of clock data cannot be read this way.
            if !rest.starts_with('r') || rest.contains("[vvar") {
                continue;
            }
            let (start, end) = range.split_once('-').expect("the first is a range");
            let [start, end] = [start, end].map(|hex| u64::from_str_radix(hex, 16).expect("it is in hex"));
            let is_anonymous = rest.starts_with("rw-p 00000000 00:00 0 ");
            for part in
                if is_anonymous { touched(&pagemap, start..end)? } else { iter::once(start..end).collect() }
            {
                let mut bytes = vec![0; (part.end - part.start) as usize];
                memory.read_exact_at(&mut bytes, part.start)?;
                found.extend(self.bytes(&bytes));
            }
        }
        Ok(found)
    }

    /// A file, or all the files under a folder.
    pub fn disk(&self, path: &Path) -> io::Result<Found> {
        if !path.is_dir() {
            return Ok(self.bytes(&fs::read(path)?));
        }
        let mut found = Found::new();
        for entry in fs::read_dir(path)? {
            found.extend(self.disk(&entry?.path())?);
        }
        Ok(found)
    }
}

/// The parts of an anonymous mapping that are in memory or in swap. The rest reads as zeros. The allocator reserves
/// a gigabyte, and reading all that kept the nodes paused until their clients' calls had used up our descriptors.
fn touched(pagemap: &File, mapping: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    const PRESENT_OR_SWAPPED: u64 = 0b11 << 62;
    let page = rustix::param::page_size() as u64;
    let mut entries = vec![[0; 8]; ((mapping.end - mapping.start) / page) as usize];
    pagemap.read_exact_at(entries.as_flattened_mut(), mapping.start / page * 8)?;
    let pages = entries.into_iter().map(u64::from_ne_bytes).zip(mapping.step_by(page as usize));
    let mut parts: Vec<Range<u64>> = Vec::new();
    for (_, start) in pages.filter(|(entry, _)| entry & PRESENT_OR_SWAPPED != 0) {
        match parts.last_mut() {
            Some(last) if last.end == start => last.end += page,
            _ => parts.push(start..start + page),
        }
    }
    Ok(parts)
}

#[test]
fn every_form_of_a_secret_is_found() {
    let secret = Scalar::from(7_u64).invert().unwrap();
    let scanner = Scanner::new([secret + Scalar::ONE, secret].into_iter());
    for mut bytes in [secret.to_bytes().to_vec(), (-secret).to_bytes().to_vec()] {
        for _each_order in 0..2 {
            assert_eq!(scanner.bytes(&[b"x", &bytes[..], b"y"].concat()), [(1, true)].into());
            assert_eq!(scanner.bytes(bytes.to_lower_hex_string().as_bytes()), [(1, false)].into());
            bytes.reverse();
        }
    }
}
