package promises

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strconv"
	"sync"
	"time"
)

// replyTimeout exceeds the longest pause of a node.
const replyTimeout = 90 * time.Second

// recorder collects the history of all clients.
type recorder struct {
	start      time.Time
	mutex      sync.Mutex
	history    history
	batchCount int
}

func (r *recorder) getTime() time.Duration { return time.Since(r.start) }

// updateHistory calls update with exclusive access to the history.
func (r *recorder) updateHistory(update func(*history)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.history)
}

func (r *recorder) addBatch(batch []*operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.batchCount++
	for index, o := range batch {
		o.batch, o.batchIndex = r.batchCount, index
	}
	r.history.operations = append(r.history.operations, batch...)
}

// login is the zero value for a cluster without TLS and users.
type login struct {
	tls            *tls.Config
	user, password string
}

// client is one RESP2 connection. It never resends a request.
type client struct {
	recorder   *recorder
	node       int
	address    string
	login      login
	connection net.Conn
	reader     *bufio.Reader
	connected  time.Duration
}

func (c *client) closeConnection() {
	if c.connection != nil {
		_ = c.connection.Close()
		c.connection = nil
	}
}

// openConnection connects and logs in, and reports whether both succeeded.
func (c *client) openConnection() bool {
	c.connected = c.recorder.getTime()
	connection, err := net.DialTimeout("tcp", c.address, time.Second)
	if err != nil {
		return false
	}
	if c.login.tls != nil {
		connection = tls.Client(connection, c.login.tls)
	}
	c.connection, c.reader = connection, bufio.NewReader(connection)
	if c.login.user == "" {
		return true
	}
	// The history must not hold the password. The checks of progress report a login that keeps failing.
	unrecorded := *c
	unrecorded.recorder = &recorder{}
	return unrecorded.sendBatch(newCommand("AUTH", c.login.user, c.login.password))
}

// sendBatch pipelines and records batch, and reports whether every operation succeeded.
// If the node refuses the connection, nothing is sent or recorded.
func (c *client) sendBatch(batch ...*operation) bool {
	if c.connection == nil && !c.openConnection() {
		c.closeConnection()
		return false
	}
	var request []byte
	for _, o := range batch {
		for _, command := range o.commands {
			request = fmt.Appendf(request, "*%d\r\n", len(command))
			for _, argument := range command {
				request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(argument), argument)
			}
		}
	}
	sent := c.recorder.getTime()
	err := c.connection.SetDeadline(time.Now().Add(replyTimeout))
	if err == nil {
		_, err = c.connection.Write(request)
	}
	isSuccess := true
	for _, o := range batch {
		for range o.commands {
			if err == nil {
				o.reply, err = readReply(c.reader)
			}
		}
		o.node, o.connected, o.sent, o.received, o.connectionError = c.node, c.connected, sent, c.recorder.getTime(), err
		isSuccess = isSuccess && o.isSuccess()
	}
	if err != nil {
		c.closeConnection()
	}
	c.recorder.addBatch(batch)
	return isSuccess
}

func readReply(reader *bufio.Reader) (any, error) {
	line, err := reader.ReadString('\n')
	if err != nil {
		return nil, err
	}
	text := line[1 : len(line)-2]
	switch line[0] {
	case '+':
		return text, nil
	case '-':
		return errorReply(text), nil
	}
	number, err := strconv.ParseInt(text, 10, 64)
	switch {
	case err != nil:
		return nil, err
	case line[0] == ':':
		return number, nil
	case number < 0:
		return nil, nil
	case line[0] == '$':
		content := make([]byte, number+2)
		_, err := io.ReadFull(reader, content)
		return string(content[:number]), err
	}
	elements := make([]any, number)
	for index := range elements {
		if elements[index], err = readReply(reader); err != nil {
			return nil, err
		}
	}
	return elements, nil
}
