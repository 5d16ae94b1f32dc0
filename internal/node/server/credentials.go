package server

// Credentials returns the latest that the server was given.
func (s *Server) Credentials() Credentials { return s.credentials }
