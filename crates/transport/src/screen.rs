//! Takes addresses that are too private out of the QUIC packets that arrive.
//!
//! To punch a hole, each side names its addresses, and the other sends probes there. iroh can neither
//! filter those addresses nor switch that off, and acts on them before it says who has dialled. But it
//! takes its ciphers from us, so we see each packet as it is decrypted.
//!
//! Invariant: a packet is passed on only if every frame in it is known, and then names no address for
//! probes outside the [`Bounds`].

use std::{collections::BTreeMap, net::IpAddr};

use parking_lot::Mutex;
use rustls::{
    CipherSuiteCommon, Error, SupportedCipherSuite, Tls13CipherSuite,
    crypto::{
        CryptoProvider, aws_lc_rs,
        cipher::{AeadKey, Iv},
    },
    quic::{Algorithm, HeaderProtectionKey, PacketKey, Tag},
};

use crate::Scope;

const PADDING: u8 = 0;
const PING: u8 = 1;
const PORT_BYTES: u64 = 2;
/// Providers give a home a /56 or less, as a rule.
const HOME_PREFIX_BYTES: usize = 7;
const RESET_TOKEN_BYTES: u64 = 16;

/// Where a volunteer's probes may go.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Bounds {
    scope: Scope,
    /// Under IPv6 a home's machines have public addresses, which begin like the volunteer's own.
    home: Option<[u8; HOME_PREFIX_BYTES]>,
}

impl Bounds {
    /// For a socket that has the address `own`.
    pub fn new(scope: Scope, own: IpAddr) -> Self {
        Self { scope, home: home_of(own) }
    }

    fn contains(self, ip: IpAddr) -> bool {
        let is_at_home = self.home.is_some() && home_of(ip) == self.home;
        Scope::of(ip) >= self.scope && !(is_at_home && self.scope == Scope::Public)
    }
}

fn home_of(ip: IpAddr) -> Option<[u8; HOME_PREFIX_BYTES]> {
    let IpAddr::V6(ip) = ip.to_canonical() else { return None };
    ip.octets().first_chunk().copied()
}

/// The usual ciphers, each behind a screen.
pub(crate) fn provider(bounds: Bounds) -> CryptoProvider {
    static SUITES: Mutex<BTreeMap<Bounds, Vec<SupportedCipherSuite>>> = Mutex::new(BTreeMap::new());
    let usual = aws_lc_rs::default_provider();
    let screened = |suite: &Tls13CipherSuite| {
        let quic: &dyn Algorithm = Box::leak(Box::new(Screened(suite.quic?, bounds)));
        let common = CipherSuiteCommon { ..suite.common };
        let suite = Tls13CipherSuite { common, quic: Some(quic), ..*suite };
        Some(SupportedCipherSuite::Tls13(Box::leak(Box::new(suite))))
    };
    let mut made = SUITES.lock();
    let suites = made.entry(bounds).or_insert_with(|| {
        usual.cipher_suites.iter().filter_map(|it| screened(it.tls13()?)).collect()
    });
    CryptoProvider { cipher_suites: suites.clone(), ..usual }
}

struct Screened<T>(T, Bounds);

impl Algorithm for Screened<&'static dyn Algorithm> {
    fn packet_key(&self, key: AeadKey, iv: Iv) -> Box<dyn PacketKey> {
        Box::new(Screened(self.0.packet_key(key, iv), self.1))
    }

    fn header_protection_key(&self, key: AeadKey) -> Box<dyn HeaderProtectionKey> {
        self.0.header_protection_key(key)
    }

    fn aead_key_len(&self) -> usize {
        self.0.aead_key_len()
    }
}

impl PacketKey for Screened<Box<dyn PacketKey>> {
    fn encrypt_in_place(&self, number: u64, head: &[u8], body: &mut [u8]) -> Result<Tag, Error> {
        self.0.encrypt_in_place(number, head, body)
    }

    fn encrypt_in_place_for_path(
        &self,
        path: u32,
        number: u64,
        head: &[u8],
        body: &mut [u8],
    ) -> Result<Tag, Error> {
        self.0.encrypt_in_place_for_path(path, number, head, body)
    }

    fn decrypt_in_place<'a>(
        &self,
        number: u64,
        head: &[u8],
        body: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        self.decrypt_in_place_for_path(0, number, head, body)
    }

    fn decrypt_in_place_for_path<'a>(
        &self,
        path: u32,
        number: u64,
        head: &[u8],
        body: &'a mut [u8],
    ) -> Result<&'a [u8], Error> {
        let length = self.0.decrypt_in_place_for_path(path, number, head, body)?.len();
        screen(&mut body[..length], self.1).ok_or(Error::DecryptError)?;
        Ok(&body[..length])
    }

    fn tag_len(&self) -> usize {
        self.0.tag_len()
    }

    fn confidentiality_limit(&self) -> u64 {
        self.0.confidentiality_limit()
    }

    fn integrity_limit(&self) -> u64 {
        self.0.integrity_limit()
    }
}

/// Puts a ping, which is acknowledged as well, in the place of each frame that names an address outside
/// `bounds`. None if some frame cannot be read.
fn screen(mut frames: &mut [u8], bounds: Bounds) -> Option<()> {
    while !frames.is_empty() {
        let mut rest = Unread(frames);
        let target = rest.frame()?;
        let length = frames.len() - rest.0.len();
        let frame = frames.split_off_mut(..length)?;
        if target.is_some_and(|ip| !bounds.contains(ip)) {
            frame.fill(PADDING);
            frame[0] = PING;
        }
    }
    Some(())
}

struct Unread<'a>(&'a [u8]);

impl Unread<'_> {
    /// Passes over one frame, and gives the address that it names for probes. The layouts are those of
    /// RFC 9000, and of the extensions in `noq-proto`'s `frame.rs`.
    fn frame(&mut self) -> Option<Option<IpAddr>> {
        let kind = self.number()?;
        match kind {
            // Padding, ping, the handshake's end, and "acknowledge at once".
            0x00 | 0x01 | 0x1e | 0x1f => {}
            // Limits, resets, and what ends a connection id, a path or an address.
            0x10 | 0x12..=0x14 | 0x16 | 0x17 | 0x19 | 0x3e7a | 0x3e7b | 0x3d7f94 => {
                self.numbers(1)?
            }
            0x05 | 0x11 | 0x15 | 0x3e75..=0x3e77 | 0x3e79 | 0x3e7c => self.numbers(2)?,
            0x04 => self.numbers(3)?,
            // How often to acknowledge.
            0xaf => self.numbers(4)?,
            // Acknowledgements. The last two name a path, and the odd ones count congestion.
            0x02 | 0x03 | 0x3e | 0x3f => {
                self.numbers(2 + u64::from(kind >= 0x3e))?;
                let gaps = self.number()?;
                self.numbers(1 + 2 * gaps + 3 * (kind & 1))?;
            }
            // A token, the handshake's data, and reasons for closing.
            0x07 => self.bytes_after(0)?,
            0x06 | 0x1d => self.bytes_after(1)?,
            0x1c => self.bytes_after(2)?,
            // A stream's data, which may have an offset, and may have a length.
            0x08..=0x0f if kind & 2 == 0 => self.0 = &[],
            0x08..=0x0f => self.bytes_after(1 + u64::from(kind & 4 != 0))?,
            // A new connection id.
            0x18 | 0x3e78 => {
                self.numbers(2 + u64::from(kind == 0x3e78))?;
                let [length] = self.array()?;
                self.skip(u64::from(length) + RESET_TOKEN_BYTES)?;
            }
            // A probe, and its answer.
            0x1a | 0x1b => self.skip(8)?,
            // The address that the sender sees us at.
            0x9f81a6 | 0x9f81a7 => _ = self.address(kind)?,
            // Its own: `ADD_ADDRESS` and `REACH_OUT`.
            0x3d7f90..=0x3d7f93 => return self.address(kind).map(Some),
            _ => return None,
        }
        Some(None)
    }

    /// An odd `kind` of frame has one of IPv6.
    fn address(&mut self, kind: u64) -> Option<IpAddr> {
        self.number()?;
        let ip = if kind & 1 == 0 { self.array::<4>()?.into() } else { self.array::<16>()?.into() };
        self.skip(PORT_BYTES).and(Some(ip))
    }

    /// So many `numbers`, a length, and that many bytes.
    fn bytes_after(&mut self, numbers: u64) -> Option<()> {
        let length = self.numbers(numbers).and_then(|()| self.number())?;
        self.skip(length)
    }

    fn numbers(&mut self, count: u64) -> Option<()> {
        (0..count).try_for_each(|_| self.number().map(drop))
    }

    /// Its first two bits give its length.
    fn number(&mut self) -> Option<u64> {
        let [first] = self.array()?;
        let rest = self.0.split_off(..(1 << (first >> 6)) - 1)?;
        Some(rest.iter().fold(u64::from(first & 0x3f), |all, byte| all << 8 | u64::from(*byte)))
    }

    fn array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.0.split_off(..N)?.try_into().ok()
    }

    fn skip(&mut self, bytes: u64) -> Option<()> {
        self.0.split_off(..usize::try_from(bytes).ok()?).map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use super::*;

    fn screened(packet: &[u8], scope: Scope) -> Option<Vec<u8>> {
        let mut packet = packet.to_vec();
        screen(&mut packet, Bounds::new(scope, "2001:db8:0:1200::9".parse().unwrap()))
            .and(Some(packet))
    }

    #[test]
    fn a_public_address_in_the_volunteers_own_home_counts_as_private() {
        let is_kept = |ip: &str, scope| {
            let ip = ip.parse::<Ipv6Addr>().unwrap().octets();
            let frame = [&[0x80, 0x3d, 0x7f, 0x93, 7][..], &ip, &[0, 53]].concat();
            screened(&frame, scope) == Some(frame)
        };
        let (printer, neighbour) = ("2001:db8:0:12ff::1", "2001:db8:0:1300::1");
        assert!(!is_kept(printer, Scope::Public));
        assert!(is_kept(printer, Scope::Private) && is_kept(neighbour, Scope::Public));
    }

    #[test]
    #[should_panic(expected = "it is probed")]
    fn known_issue_k43_a_neighbour_can_aim_probes_at_the_rest_of_a_home_with_a_48() {
        let printer = "2001:db8:0:1::1".parse::<Ipv6Addr>().unwrap().octets();
        let frame = [&[0x80, 0x3d, 0x7f, 0x93, 7][..], &printer, &[0, 53]].concat();
        assert_ne!(screened(&frame, Scope::Public), Some(frame), "it is probed");
    }

    #[test]
    fn a_private_address_goes_however_it_is_written_and_whatever_comes_before() {
        let mapped = "::ffff:192.168.0.1".parse::<Ipv6Addr>().unwrap().octets();
        let named = [
            [&[0x80, 0x3d, 0x7f, 0x90, 7][..], &[192, 168, 0, 1], &[0, 53]].concat(),
            [&[0xc0, 0, 0, 0, 0, 0x3d, 0x7f, 0x92, 0x40, 7][..], &[10, 0, 0, 1], &[0, 53]].concat(),
            [&[0x80, 0x3d, 0x7f, 0x93, 7][..], &mapped, &[0, 53]].concat(),
        ];
        let earlier: [&[u8]; 4] = [
            &[],
            &[0x3f, 1, 9, 0, 1, 2, 1, 2, 5, 5, 5],
            &[0x0e, 0, 0x40, 9, 2, 8, 8],
            &[0x1d, 0, 0],
        ];
        for (frame, earlier) in named.iter().flat_map(|it| earlier.map(|earlier| (it, earlier))) {
            let packet = [earlier, frame, &[PING]].concat();
            let without = [earlier, &[PING], &vec![PADDING; frame.len() - 1], &[PING]].concat();
            assert_eq!(screened(&packet, Scope::Public), Some(without));
            assert_eq!(screened(&packet, Scope::Private), Some(packet));

            // As a stream's data it is nothing of the kind.
            for head in [&[0x08, 0][..], &[0x0a, 0, frame.len() as u8]] {
                let data = [earlier, head, frame].concat();
                assert_eq!(screened(&data, Scope::Public), Some(data));
            }
            assert_eq!(screened(&[&[0x21][..], frame].concat(), Scope::Public), None);
            assert_eq!(screened(&frame[..frame.len() - 1], Scope::Public), None);
        }
    }
}
