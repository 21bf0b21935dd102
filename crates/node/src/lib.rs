//! The four roles: gateway, volunteer, auditor and verifier.
